package statedir

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/rpc"
)

// A journal holds a snapshot and then groups of changes. Each of them is a series of records, of which all but the last
// have HasMore. A group that is incomplete or damaged ends the journal, which then holds an earlier state.
//
//	+--------------+-----------+----------+---------------------+------------------------------+-----
//	| "FIELDCAM" 8 | version 2 | size   4 | CRC-32C of body   4 | body (CBOR, maybe encrypted) | ...
//	+--------------+-----------+----------+---------------------+------------------------------+-----
const (
	journalHeader    = magic + "\x00\x02"
	recordHeaderSize = 8
	// entriesPerRecord bounds the memory that a write needs. A record of typical entries then stays in the CPU's cache.
	entriesPerRecord = 512
	// maxKeptBufferBytes frees the buffers after a record of unusually large entries.
	maxKeptBufferBytes = 1 << 20
	// minJournalBytes keeps a small state from being rewritten often. A journal is rewritten at twice its snapshot's size.
	minJournalBytes = 256 << 10
)

// journalRecord repeats the fields that are not entries. Those of the last complete group count.
type journalRecord struct {
	State   State
	HasMore bool
}

// journalWriter saves successive states to one file, at a cost that follows their changes.
type journalWriter struct {
	path string
	// aead is nil for a file that is not encrypted.
	aead cipher.AEAD

	mutex sync.Mutex
	// written describes the file after the last write. It is nil if that has failed, or if there was none.
	written       fs.FileInfo
	snapshotBytes int64
	// body and output are reused, because growing them cost more than the encoding.
	body   bytes.Buffer
	output []byte
}

// save writes the result of load, which returns the changes since its last call, or else all entries and true. It must
// return all entries if needsAll is set.
func (w *journalWriter) save(load func(needsAll bool) (journalRecord, bool, error)) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.written
	w.written = nil
	current, err := os.Stat(w.path)
	isIntact := err == nil && previous != nil && os.SameFile(previous, current) && current.Size() == previous.Size() &&
		current.ModTime().Equal(previous.ModTime())
	record, isComplete, err := load(!isIntact || current.Size() > max(2*w.snapshotBytes, minJournalBytes))
	if err != nil {
		return err
	}
	if isComplete {
		err = replaceFileWith(w.path, func(file io.Writer) error {
			_, err := io.WriteString(file, journalHeader)
			return errors.Join(err, w.writeGroup(file, record))
		})
	} else {
		err = w.appendGroup(record)
	}
	if err == nil {
		w.written, err = os.Stat(w.path)
	}
	if err == nil && isComplete {
		w.snapshotBytes = w.written.Size()
	}
	return err
}

func (w *journalWriter) appendGroup(record journalRecord) error {
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(w.writeGroup(file, record), file.Sync(), file.Close())
}

func (w *journalWriter) writeGroup(file io.Writer, record journalRecord) error {
	body, output := &w.body, w.output
	defer func() {
		if w.output = output; cap(output) > maxKeptBufferBytes {
			w.body, w.output = bytes.Buffer{}, nil
		}
	}()
	remaining := record.State.Snapshot.Entries
	for record.HasMore = true; record.HasMore; {
		count := min(len(remaining), entriesPerRecord)
		record.State.Snapshot.Entries, remaining = remaining[:count], remaining[count:]
		record.HasMore = len(remaining) > 0
		body.Reset()
		if err := cbor.MarshalToBuffer(record, body); err != nil {
			return err
		}
		if output = append(output[:0], make([]byte, recordHeaderSize)...); w.aead == nil {
			output = append(output, body.Bytes()...)
		} else {
			output = w.aead.Seal(output, nil, body.Bytes(), nil)
		}
		binary.BigEndian.PutUint32(output, uint32(len(output)-recordHeaderSize))
		binary.BigEndian.PutUint32(output[4:], crc32.Checksum(output[recordHeaderSize:], checksumTable))
		if _, err := file.Write(output); err != nil {
			return err
		}
	}
	return nil
}

// decodeJournal returns the last complete state in data, which follows journalHeader. It overwrites data if aead is not nil.
func decodeJournal(data []byte, aead cipher.AEAD) (result journalRecord, err error) {
	var snapshot, group []control.Entry
	changes, hasSnapshot := map[string]control.Entry{}, false
	for {
		record, remaining, isValid := decodeRecord(data, aead)
		if !isValid {
			break
		}
		if data, group = remaining, append(group, record.State.Snapshot.Entries...); record.HasMore {
			continue
		}
		if hasSnapshot {
			for _, entry := range group {
				changes[entry.Key] = entry
			}
		} else {
			snapshot, hasSnapshot = group, true
		}
		result, group = record, nil
	}
	if !hasSnapshot {
		return journalRecord{}, ErrDamaged
	}
	snapshot = slices.DeleteFunc(snapshot, func(entry control.Entry) bool { return changes[entry.Key].Key != "" })
	maps.DeleteFunc(changes, func(_ string, entry control.Entry) bool { return !entry.Exists() })
	result.State.Snapshot.Entries = slices.AppendSeq(snapshot, maps.Values(changes))
	return result, nil
}

func decodeRecord(data []byte, aead cipher.AEAD) (record journalRecord, remaining []byte, isValid bool) {
	if len(data) < recordHeaderSize || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-recordHeaderSize) {
		return record, nil, false
	}
	end := recordHeaderSize + int(binary.BigEndian.Uint32(data))
	body := data[recordHeaderSize:end]
	if binary.BigEndian.Uint32(data[4:]) != crc32.Checksum(body, checksumTable) {
		return record, nil, false
	}
	var err error
	if aead != nil {
		body, err = aead.Open(body[:0], nil, body, nil)
	}
	return record, data[end:], err == nil && rpc.Decoding.Unmarshal(body, &record) == nil
}

// decodeState accepts a journal, and the plain snapshot of a backup, a join or an earlier release.
func decodeState(data []byte) (state State, err error) {
	if records, isJournal := bytes.CutPrefix(data, []byte(journalHeader)); isJournal {
		record, err := decodeJournal(records, nil)
		return record.State, err
	}
	err = decodeFile(data, &state)
	return state, err
}
