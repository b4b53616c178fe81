// Package release defines the signed file that carries one executable of fieldcam to the agents.
//
//	| "fieldcam release 1\n" | size | manifest, JSON | size | minisign signature of the manifest | executable, zstd |
//
// Each size is a big-endian uint16. All before the executable is the header, which an agent verifies before it downloads the
// rest. The manifest has the hashes of both forms of the executable, so nothing unverified is decompressed or run.
//
// The package imports no other fieldcam package, and its functions run on the caller's goroutine.
package release

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"

	"aead.dev/minisign"
	"github.com/klauspost/compress/zstd"
)

// The limits of a release, in bytes.
const (
	MaxHeaderSize     = 2 << 10
	MaxFileSize       = 64 << 20
	maxExecutableSize = 512 << 20
)

const (
	magic = "fieldcam release 1\n"
	// windowSize bounds the memory of the decompression.
	windowSize = 8 << 20
	// LocalPlatform is the Manifest.Platform of this program.
	LocalPlatform = runtime.GOOS + "-" + runtime.GOARCH
)

var (
	platformPattern = regexp.MustCompile(`^[a-z0-9]{1,12}-[a-z0-9]{1,12}$`)
	hashPattern     = regexp.MustCompile(`^[0-9a-f]{64}$`)
	errNotRelease   = errors.New("the file is not a release; make one with `fieldcam release sign`")
)

// Digest identifies a sequence of bytes.
type Digest struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

// ComputeDigest reads content to its end.
func ComputeDigest(content io.Reader) (Digest, error) {
	hash := sha256.New()
	size, err := io.Copy(hash, content)
	return Digest{Size: size, SHA256: hex.EncodeToString(hash.Sum(nil))}, err
}

// Verify returns an error unless content has the digest d.
func (d Digest) Verify(content io.Reader) error {
	actual, err := ComputeDigest(io.LimitReader(content, d.Size+1))
	if err == nil && actual != d {
		err = fmt.Errorf("the content has %d bytes with SHA-256 %.12s, but %d bytes with %.12s are expected", actual.Size, actual.SHA256, d.Size, d.SHA256)
	}
	return err
}

func (d Digest) isValid(maxSize int64) bool {
	return d.Size > 0 && d.Size <= maxSize && hashPattern.MatchString(d.SHA256)
}

// Manifest is what the publisher signs.
type Manifest struct {
	Version Version `json:"version"`
	// Platform is GOOS-GOARCH.
	Platform   string `json:"platform"`
	Executable Digest `json:"executable"`
	// Payload describes the compressed executable.
	Payload Digest `json:"payload"`
}

func (m Manifest) validate() error {
	switch {
	case !platformPattern.MatchString(m.Platform):
		return fmt.Errorf("platform %.32q is not of the form linux-arm64", m.Platform)
	case !m.Executable.isValid(maxExecutableSize):
		return fmt.Errorf("the executable's hash is malformed, or its size %d is not from 1 to %d bytes", m.Executable.Size, maxExecutableSize)
	case !m.Payload.isValid(MaxFileSize - MaxHeaderSize):
		return fmt.Errorf("the compressed executable's hash is malformed, or its size %d is not from 1 to %d bytes", m.Payload.Size, MaxFileSize-MaxHeaderSize)
	}
	return m.Version.Validate()
}

// Header is the start of a release file. Its Manifest is untrusted until Verify has succeeded.
type Header struct {
	Manifest
	// KeyID names the key that the signature claims.
	KeyID string
	// Encoded is the header's part of the file.
	Encoded []byte

	signedManifest, signature []byte
}

// ParseHeader reads the header at the start of data, which it keeps.
func ParseHeader(data []byte) (Header, error) {
	rest, hasMagic := bytes.CutPrefix(data[:min(len(data), MaxHeaderSize)], []byte(magic))
	if !hasMagic {
		return Header{}, errNotRelease
	}
	var header Header
	for _, field := range []*[]byte{&header.signedManifest, &header.signature} {
		if len(rest) < 2 || len(rest)-2 < int(binary.BigEndian.Uint16(rest)) {
			return Header{}, fmt.Errorf("the release's header is truncated, or longer than %d bytes", MaxHeaderSize)
		}
		end := 2 + int(binary.BigEndian.Uint16(rest))
		*field, rest = rest[2:end], rest[end:]
	}
	var signature minisign.Signature
	if err := errors.Join(json.Unmarshal(header.signedManifest, &header.Manifest), signature.UnmarshalText(header.signature)); err != nil {
		return Header{}, fmt.Errorf("parse the release's header: %w", err)
	}
	header.KeyID, header.Encoded = FormatKeyID(signature.KeyID), data[:len(magic)+4+len(header.signedManifest)+len(header.signature)]
	if err := header.validate(); err != nil {
		return Header{}, fmt.Errorf("parse the release's header: %w", err)
	}
	return header, nil
}

// Verify returns an error unless one of keys has signed the manifest.
func (h Header) Verify(keys []minisign.PublicKey) error {
	for _, key := range keys {
		if minisign.Verify(key, h.signedManifest, h.signature) {
			return nil
		}
	}
	return fmt.Errorf("release %s has no valid signature of an installed key; it names the key %s", h.Version, h.KeyID)
}

// Build returns the release file of executable.
func Build(executable []byte, version Version, platform string, key minisign.PrivateKey) ([]byte, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(windowSize), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer encoder.Close()
	payload := encoder.EncodeAll(executable, nil)
	manifest := Manifest{Version: version, Platform: platform}
	manifest.Executable, _ = ComputeDigest(bytes.NewReader(executable)) // A bytes.Reader does not fail.
	manifest.Payload, _ = ComputeDigest(bytes.NewReader(payload))
	if err := manifest.validate(); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	file := []byte(magic)
	for _, field := range [][]byte{encoded, minisign.Sign(key, encoded)} {
		file = append(binary.BigEndian.AppendUint16(file, uint16(len(field))), field...)
	}
	return append(file, payload...), nil
}

// Extract verifies payload, which is the file after its header, and writes the executable to output.
func (m Manifest) Extract(payload io.ReadSeeker, output io.Writer) error {
	if err := m.Payload.Verify(payload); err != nil {
		return fmt.Errorf("verify the compressed executable: %w", err)
	}
	if _, err := payload.Seek(0, io.SeekStart); err != nil {
		return err
	}
	decoder, err := zstd.NewReader(payload, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize), zstd.WithDecoderLowmem(true))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if err := m.Executable.Verify(io.TeeReader(decoder, output)); err != nil {
		return fmt.Errorf("extract the executable: %w", err)
	}
	return nil
}
