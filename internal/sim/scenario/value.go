package scenario

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Seconds is a duration as a scenario writes it.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s) * float64(time.Second)))
}

// Milliseconds converts a number of milliseconds.
func Milliseconds(count float64) time.Duration { return Seconds(count / 1000).Duration() }

// BytesPerSecond converts a rate in kbit/s.
func BytesPerSecond(kbps float64) float64 { return kbps * 1000 / 8 }

// Range is a value written as a number or as [low, high].
type Range struct{ Low, High float64 }

// Fixed returns the range that holds only value.
func Fixed(value float64) Range { return Range{value, value} }

// Draw returns a uniformly distributed value of r.
func (r Range) Draw(random *rand.Rand) float64 { return r.Low + (r.High-r.Low)*random.Float64() }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Range) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	var value float64
	if json.Unmarshal(data, &value) == nil {
		*r = Fixed(value)
		return nil
	}
	var bounds []float64
	if json.Unmarshal(data, &bounds) != nil || len(bounds) != 2 {
		return fmt.Errorf("value %.60s is neither a number nor [low, high]", data)
	}
	*r = Range{bounds[0], bounds[1]}
	return nil
}

// Seed is the root of a tree of independent random streams. Each consumer derives its own stream,
// so that one consumer's number of draws does not change another's values.
type Seed int64

// Derive returns the child seed with the given label and index.
func (s Seed) Derive(label string, index int) Seed {
	key := binary.BigEndian.AppendUint64([]byte(label), uint64(s))
	return Seed(xxhash.Sum64(binary.BigEndian.AppendUint64(key, uint64(index))))
}

// NewRandom returns a generator at the start of the stream with the given label.
func (s Seed) NewRandom(label string) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.Derive(label, 0)), uint64(s.Derive(label, 1))))
}
