package ingest

import (
	"context"
	"sync"
	"time"

	"example.com/fieldcam/internal/media"
)

// The poll interval trades delay against wake-ups, system calls and cache misses. It is short while
// the node has CPU to spare, and grows with the datagram rate. See journal/ingest-cost.md.
const (
	minPollInterval = 4 * time.Millisecond
	maxPollInterval = 12 * time.Millisecond
	// fullRate, in datagrams per second, is the rate for maxPollInterval: about 800 cameras in the cluster.
	fullRate     = 240_000
	minNodeCount = 3
	// idlePollInterval applies below one datagram per second.
	idlePollInterval = 20 * time.Millisecond
	// maxWorkerLoad is the share of the interval that one goroutine works before another is added.
	maxWorkerLoad = 0.6
	// busyLoad, in cores, is the load from which backfill could delay a failover.
	busyLoad = 0.3
	// loadSmoothing is the weight of one poll in the moving averages.
	loadSmoothing = 1.0 / 16
)

// Run polls the shards until ctx ends. owners is not part of Config because it is built with this
// Service's Handle methods as its callbacks.
func (s *Service) Run(ctx context.Context, owners Ownership) error {
	s.ownership = owners
	var datagramRate, load float64
	var peerCount int
	for ctx.Err() == nil {
		startedAt := media.Now()
		s.pollShards(load)
		s.config.Mesh.Flush()
		time.Sleep(startedAt.Add(getPollInterval(datagramRate, peerCount)).Sub(media.Now()))

		var datagramCount int
		var work, queueDelay time.Duration
		for _, sh := range s.shards {
			datagramCount, work, queueDelay = datagramCount+sh.datagramCount, work+sh.pollDuration, queueDelay+sh.queueDelay
		}
		elapsed := media.Now().Sub(startedAt).Seconds()
		datagramRate += (float64(datagramCount)/elapsed - datagramRate) * loadSmoothing
		load += (work.Seconds()/elapsed - load) * loadSmoothing
		s.shedder.observe(startedAt, datagramCount, queueDelay)
		previousPeerCount := peerCount
		if peerCount = s.countReachablePeers(); peerCount < previousPeerCount && load > busyLoad {
			s.shedder.pauseBackfill()
		}
	}
	return nil
}

func (s *Service) countReachablePeers() (count int) {
	for _, peer := range s.config.Mesh.Peers() {
		if peer.Reachable {
			count++
		}
	}
	return count
}

// getPollInterval counts the rate of the whole cluster, because each poll writes to every peer.
func getPollInterval(datagramRate float64, peerCount int) time.Duration {
	if datagramRate < 1 {
		return idlePollInterval
	}
	return max(minPollInterval, time.Duration(min(1, datagramRate*float64(max(peerCount+1, minNodeCount))/fullRate)*float64(maxPollInterval)))
}

// pollShards polls every shard once, on as few goroutines as load, in cores, allows.
func (s *Service) pollShards(load float64) {
	workerCount := 1
	for workerCount < shardCount && load > maxWorkerLoad*float64(workerCount) {
		workerCount *= 2
	}
	pollShare := func(worker int) {
		for index := worker; index < shardCount; index += workerCount {
			s.shards[index].poll()
		}
	}
	var group sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		group.Go(func() { pollShare(worker) })
	}
	pollShare(0)
	group.Wait()
}
