package control

import (
	"encoding/json"
	"fmt"

	fastjson "github.com/segmentio/encoding/json"
)

// Codec converts between T and its stored form, {"version": Version, "value": T as JSON}.
type Codec[T any] struct {
	// Version is the format version of T. Raise it when older code would misread a new value.
	Version int
}

type envelope[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

// Encode returns the stored form of value. It panics if T has no JSON form, which is a
// programming error.
func (c Codec[T]) Encode(value T) []byte {
	data, err := json.Marshal(envelope[T]{Version: c.Version, Value: value})
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode parses the stored form. It refuses any version but the codec's own. Every node decodes every commit, and
// encoding/json takes three times as long.
func (c Codec[T]) Decode(data []byte) (T, error) {
	var decoded envelope[T]
	var zero T
	err := fastjson.Unmarshal(data, &decoded)
	if decoded.Version != c.Version && (err == nil || decoded.Version != 0) {
		return zero, fmt.Errorf("decode %T: format version %d is not the supported version %d", zero, decoded.Version, c.Version)
	}
	if err != nil {
		return zero, fmt.Errorf("decode %T: %w", zero, err)
	}
	return decoded.Value, nil
}
