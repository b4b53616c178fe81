package wire

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"example.com/fieldcam/internal/media"
)

// streamKeyPrefix carries the format version.
const streamKeyPrefix = "fieldcam1_"

// StreamKey is all that an agent needs to stream as one camera.
type StreamKey struct {
	Camera  media.CameraID `cbor:"1,keyasint"`
	Private PrivateKey     `cbor:"2,keyasint"`
	Cluster PublicKey      `cbor:"3,keyasint"`
	// Addresses are the cluster's ingest addresses, as host:port, when the key was issued.
	Addresses    []string     `cbor:"4,keyasint"`
	Alternatives Alternatives `cbor:"5,keyasint,omitempty"`
}

// NewStreamKey draws a key for camera. The cluster keeps only Private.Public().
func NewStreamKey(camera media.CameraID, cluster PublicKey, addresses []string) StreamKey {
	return StreamKey{Camera: camera, Private: NewPrivateKey(), Cluster: cluster, Addresses: addresses}
}

// Encode returns the pasteable form of k: a prefix, then base64url of CBOR and its CRC-32.
func (k StreamKey) Encode() string { return encodePasteable(streamKeyPrefix, k) }

func encodePasteable(prefix string, value any) string {
	body := encodeCBOR(value)
	body = binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
	return prefix + base64.RawURLEncoding.EncodeToString(body)
}

// LogValue keeps the private key out of structured logs.
func (k StreamKey) LogValue() slog.Value {
	return slog.StringValue(fmt.Sprintf("[stream key of camera %d]", k.Camera))
}

// ParseStreamKey decodes the result of Encode. It ignores the white space, line breaks, quotation
// marks and byte order mark that editors and mail programs add. Its errors never quote text.
func ParseStreamKey(text string) (StreamKey, error) {
	if text = trimPasted(text); strings.Index(text, streamKeyPrefix) > 0 {
		return StreamKey{}, errors.New("parse stream key: other text precedes the key; from a CSV file of keys, copy only this camera's stream_key value")
	}
	return parsePasteable[StreamKey]("stream key", streamKeyPrefix, text)
}

func trimPasted(text string) string {
	return strings.Trim(strings.Join(strings.Fields(text), ""), "\ufeff\"'")
}

// parsePasteable decodes the result of encodePasteable. Its errors name the value as description.
func parsePasteable[T any](description, prefix, text string) (T, error) {
	var value, zero T
	encoded, hasPrefix := strings.CutPrefix(text, prefix)
	if !hasPrefix {
		return zero, fmt.Errorf("parse %s: text does not start with %q", description, prefix)
	}
	body, err := base64.RawURLEncoding.DecodeString(encoded)
	size := len(body) - crc32.Size
	if err != nil || size < 0 || crc32.ChecksumIEEE(body[:size]) != binary.BigEndian.Uint32(body[size:]) {
		return zero, fmt.Errorf("parse %s: checksum mismatch; the text is truncated or mistyped", description)
	}
	if err := cbor.Unmarshal(body[:size], &value); err != nil {
		return zero, fmt.Errorf("parse %s: %w", description, err)
	}
	return value, nil
}

// DescribeCamera returns the text by which a spool records its camera. A rotation does not change it.
func (k StreamKey) DescribeCamera() string {
	return fmt.Sprintf("camera %d of cluster %x", k.Camera, k.Cluster[:8])
}

// ParseCameraOfCluster returns the camera in a result of DescribeCamera, if it belongs to the cluster of k.
func (k StreamKey) ParseCameraOfCluster(description string) (media.CameraID, bool) {
	_, err := fmt.Sscanf(description, "camera %d", &k.Camera)
	return k.Camera, err == nil && k.DescribeCamera() == description
}
