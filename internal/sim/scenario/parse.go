package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFileSize = 64 << 20

// Load reads the scenario file at path and the trace files that it names. A scenario without a
// name takes that of its file.
func Load(path string) (*Scenario, error) {
	text, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	parsed, err := Parse(text)
	if err == nil {
		err = parsed.loadTraces(filepath.Dir(path))
	}
	if err != nil {
		return nil, fmt.Errorf("scenario %q: %w", path, err)
	}
	if parsed.Name == "" {
		parsed.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return parsed, nil
}

// Parse decodes and validates a scenario. It reads no trace file.
func Parse(text []byte) (*Scenario, error) {
	var parsed Scenario
	if err := json.Unmarshal(text, &parsed); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	if err := parsed.validate(); err != nil {
		return nil, err
	}
	return &parsed, nil
}

// readText returns the file at path as UTF-8 without a byte order mark.
func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileSize+1))
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("file %q exceeds the limit of %d bytes", path, maxFileSize)
	}
	return text, err
}

// decodeStrictly decodes data over the defaults in target and refuses unknown fields.
func decodeStrictly(objectName string, data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if mismatch.Field == "" {
			return fmt.Errorf("%s: found %s, expected an object", objectName, mismatch.Value)
		}
		return fmt.Errorf("%s: field %q holds %s, expected %s", objectName, mismatch.Field, mismatch.Value, mismatch.Type.Kind())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", objectName, err)
	}
	return nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Scenario) UnmarshalJSON(data []byte) error {
	type fields Scenario
	*s = Scenario{Nodes: 3, NodeMemoryMiB: 1024, NodeMTU: 1500, Landing: LandingRandom, Warmup: 5, Drain: 120}
	return decodeStrictly("top level", data, (*fields)(s))
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *CameraGroup) UnmarshalJSON(data []byte) error {
	type fields CameraGroup
	*g = DefaultCameraGroup()
	return decodeStrictly("camera group", data, (*fields)(g))
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Path) UnmarshalJSON(data []byte) error {
	type fields Path
	*p = DefaultPath()
	return decodeStrictly("path", data, (*fields)(p))
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Walk) UnmarshalJSON(data []byte) error {
	type fields Walk
	*w = Walk{MinKbps: 200, MaxKbps: 3000, StepMs: 500, StepKbps: 400}
	return decodeStrictly("walk", data, (*fields)(w))
}

// UnmarshalJSON implements json.Unmarshaler.
func (o *Outage) UnmarshalJSON(data []byte) error {
	type fields Outage
	*o = Outage{NewAddress: true}
	return decodeStrictly("outage", data, (*fields)(o))
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *ViewerGroup) UnmarshalJSON(data []byte) error {
	type fields ViewerGroup
	*g = ViewerGroup{Feeds: 1, ZipfS: 1.1}
	return decodeStrictly("viewer group", data, (*fields)(g))
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *ViewerLink) UnmarshalJSON(data []byte) error {
	type fields ViewerLink
	*l = ViewerLink{LossBurst: 3, QueueMs: 300}
	return decodeStrictly("viewer link", data, (*fields)(l))
}
