package peercall

import (
	"time"
)

// Times of the wait for a partition to end.
const (
	// MaxPartitionWait is how long a node that is partitioned withholds an incomplete answer. A node that has
	// just resumed or started reconnects in that time, and clients ask a second node well within it. A
	// sole survivor then serves what it has.
	MaxPartitionWait      = 2 * time.Second
	PartitionPollInterval = 100 * time.Millisecond
)

// Timeouts of requests.
const (
	// MemoryQueryTimeout applies to answers from memory, and DiskQueryTimeout to those that wait for a
	// few disk operations.
	MemoryQueryTimeout = 5 * time.Second
	DiskQueryTimeout   = 10 * time.Second
	SearchTimeout      = time.Minute
	// DelegationTimeout applies to a request for a whole subcluster, which can take several searches. The failure detector ends
	// a call to a node that hangs.
	DelegationTimeout = 10 * SearchTimeout
)
