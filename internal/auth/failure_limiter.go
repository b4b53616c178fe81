package auth

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/fieldcam/client/apierror"
)

// bucketsPerLimit bounds the limiter's memory. Keys that collide share a bucket, so a flood of new
// keys can neither grow the limiter nor evict the failures of another key.
const bucketsPerLimit = 8192

// failureLimits apply to one user from one address, to one user, and to one address. The first is
// much stricter than the second, so that one address cannot lock a user out everywhere.
var failureLimits = [...]struct {
	burst    int
	interval time.Duration
}{{5, 30 * time.Second}, {30, 5 * time.Second}, {100, time.Second}}

// failureLimiter limits failed sign-ins on one node. Successful ones are not counted, because a
// whole dispatch room may share one address.
type failureLimiter struct {
	seed    maphash.Seed
	mutex   sync.Mutex
	buckets map[uint64]*rate.Limiter
}

// failureBuckets are the token buckets that apply to one sign-in.
type failureBuckets [len(failureLimits)]*rate.Limiter

func newFailureLimiter() *failureLimiter {
	return &failureLimiter{seed: maphash.MakeSeed(), buckets: map[uint64]*rate.Limiter{}}
}

func (l *failureLimiter) findBuckets(username string, source netip.Addr) failureBuckets {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var buckets failureBuckets
	for index, key := range [...]string{username + " " + source.String(), username, source.String()} {
		slot := uint64(index)*bucketsPerLimit + maphash.String(l.seed, key)%bucketsPerLimit
		if l.buckets[slot] == nil {
			l.buckets[slot] = rate.NewLimiter(rate.Every(failureLimits[index].interval), failureLimits[index].burst)
		}
		buckets[index] = l.buckets[slot]
	}
	return buckets
}

func (b failureBuckets) checkLimits() error {
	for _, bucket := range b {
		if tokens := bucket.Tokens(); tokens < 1 {
			return apierror.Errorf(apierror.RateLimited, "too many failed attempts; try again in %d s",
				int((1-tokens)/float64(bucket.Limit()))+1)
		}
	}
	return nil
}

func (b failureBuckets) countFailure() {
	for _, bucket := range b {
		bucket.Reserve()
	}
}
