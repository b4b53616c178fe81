package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writtenBytes, refusedFrames, writeErrors, reads prometheus.Counter
	corruptExtents, scrubbedBytes, expiredBytes     prometheus.Counter
	indexRebuilds, droppedFixes                     prometheus.Counter
	commitSeconds                                   prometheus.Histogram
}

func newMetrics(s *Store) *metrics {
	const prefix = "fieldcam_store_"
	factory := promauto.With(s.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addDiskSum := func(name, help string, getValue func(*disk) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (sum float64) {
			for _, d := range s.disks {
				sum += float64(getValue(d))
			}
			return sum
		})
	}
	addDiskSum("capacity_bytes", "Size of the disks.", func(d *disk) int64 { return d.totalBytes.Load() })
	addDiskSum("free_bytes", "Disk space left for recordings.", func(d *disk) int64 { return d.freeBytes.Load() })
	addDiskSum("unwritable_disks", "Data directories that are full, stalled or failed.", func(d *disk) int64 {
		if d.isWritable() {
			return 0
		}
		return 1
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "buffered_bytes", Help: "Frames accepted and not yet durable."},
		func() float64 {
			s.queueMutex.Lock()
			defer s.queueMutex.Unlock()
			return float64(s.bufferedBytes)
		})
	return &metrics{
		writtenBytes:   newCounter("written_bytes_total", "Bytes of successful group commits."),
		refusedFrames:  newCounter("refused_frames_total", "Frames refused for lack of buffer space or a writable disk."),
		writeErrors:    newCounter("write_errors_total", "Failed commits and disk probes."),
		reads:          newCounter("reads_total", "Reads of segment and table files; each costs one seek."),
		corruptExtents: newCounter("corrupt_extents_total", "Extents that failed their checksum or could not be read."),
		scrubbedBytes:  newCounter("scrubbed_bytes_total", "Bytes verified by scrubbing."),
		expiredBytes:   newCounter("expired_bytes_total", "Bytes deleted by retention."),
		indexRebuilds:  newCounter("index_rebuilds_total", "Rebuilds of a data directory's index."),
		droppedFixes:   newCounter("dropped_reported_fixes_total", "Reported positions that did not fit in memory before they could be written."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "commit_seconds", Help: "Duration of a group commit, fdatasync included.", Buckets: prometheus.DefBuckets,
		}),
	}
}
