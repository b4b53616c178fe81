package modemhistory

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"unique"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

const readingKeySize = usagePrefixSize + 12

// storedReading and storedSettledUsage are the bodies of the usage rows on disk.
type storedReading struct {
	_      struct{} `cbor:",toarray"`
	Run    uint64
	Time   media.Timestamp
	Counts map[string]ByteCounts
}

type storedSettledUsage struct {
	_         struct{} `cbor:",toarray"`
	Horizon   media.Timestamp
	ByteCount uint64
	Usage     Usage
}

func (k usageKey) encode() []byte {
	if k.Run == 0 {
		return encodeUsagePrefix(k.Camera)
	}
	return appendIntegers(binary.BigEndian.AppendUint64(encodeUsagePrefix(k.Camera), k.Run), uint32(k.Month))
}

func encodeUsageRow(entry usageEntry) row {
	key, value, usage := entry.Key, entry.Value, entry.Value.Counts.groupByMonth()
	if key.Run == 0 {
		return newRow(key.encode(), value.ByteCount, storedSettledUsage{Horizon: value.Time, ByteCount: value.ByteCount, Usage: usage})
	}
	return newRow(key.encode(), value.ByteCount, storedReading{Run: key.Run, Time: value.Time, Counts: usage[key.Month]})
}

func decodeUsageRow(r row) (entry usageEntry, err error) {
	var usage Usage
	switch entry.Value.ByteCount = r.Version; len(r.Key) {
	case usagePrefixSize:
		var settled storedSettledUsage
		err = cbor.Unmarshal(r.Body, &settled)
		entry.Value.Time, usage = settled.Horizon, settled.Usage
	case readingKeySize:
		var reading storedReading
		err = cbor.Unmarshal(r.Body, &reading)
		entry.Key.Run, entry.Key.Month = reading.Run, NewMonth(reading.Time.Time())
		entry.Value.Time, usage = reading.Time, Usage{entry.Key.Month: reading.Counts}
	default:
		return entry, fmt.Errorf("decode usage row %x: the key has %d bytes", r.Key, len(r.Key))
	}
	entry.Key.Camera = media.CameraID(binary.BigEndian.Uint32(r.Key[1:]))
	for _, month := range slices.Sorted(maps.Keys(usage)) {
		for name, counts := range usage[month] {
			entry.Value.Counts = append(entry.Value.Counts, ModemCounts{Month: month, Name: unique.Make(name).Value(), ByteCounts: counts})
		}
	}
	entry.Value.Counts = slices.Clone(entry.Value.Counts) // The table keeps it, and append leaves spare capacity.
	return entry, err
}
