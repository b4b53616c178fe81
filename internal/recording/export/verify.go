package export

import (
	"archive/zip"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const maxManifestBytes = 256 << 20

// fileManagerNames are the files that macOS and Windows add to a directory that a user opens.
var fileManagerNames = []string{".DS_Store", "Thumbs.db", "desktop.ini"}

// Verify checks the export at path, which is an archive or the directory it was extracted to: the
// manifest's signature, each listed file's size and SHA-256, and that no other file is present. With a
// nil trustedKey it accepts any signer, so the caller must then authenticate Manifest.PublicKey.
func Verify(path string, trustedKey ed25519.PublicKey) (Manifest, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Manifest{}, err
	}
	if info.IsDir() {
		var names []string
		entries, err := os.ReadDir(path)
		if err != nil {
			return Manifest{}, err
		}
		for _, entry := range entries {
			if entry.IsDir() || !slices.Contains(fileManagerNames, entry.Name()) {
				names = append(names, entry.Name())
			}
		}
		return verifyFiles(os.DirFS(path), names, trustedKey)
	}
	input, err := os.Open(path)
	if err != nil {
		return Manifest{}, err
	}
	defer input.Close()
	return verifyZIP(io.NewSectionReader(input, 0, info.Size()), trustedKey)
}

func verifyZIP(input *io.SectionReader, trustedKey ed25519.PublicKey) (Manifest, error) {
	archive, err := zip.NewReader(input, input.Size())
	if err != nil {
		return Manifest{}, fmt.Errorf("the file is not an export archive, or its download is incomplete: %w", err)
	}
	archive.RegisterDecompressor(zip.Deflate, newExactInflater)
	var names []string
	for _, file := range archive.File {
		names = append(names, file.Name)
	}
	manifest, err := verifyFiles(archive, names, trustedKey)
	if layoutErr := checkZIPLayout(input, archive.File); layoutErr != nil {
		err = errors.Join(err, fmt.Errorf("the archive was altered, so programs may extract other files from it: %w; "+
			"extract it and verify the directory", layoutErr))
	}
	return manifest, err
}

// ReadManifest returns the manifest of the archive at path. It checks neither the signer nor the files.
func ReadManifest(path string) (Manifest, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return Manifest{}, fmt.Errorf("open archive %q: %w", path, err)
	}
	defer archive.Close()
	return readManifest(archive, nil)
}

func verifyFiles(files fs.FS, names []string, trustedKey ed25519.PublicKey) (Manifest, error) {
	manifest, err := readManifest(files, trustedKey)
	if err != nil {
		return Manifest{}, err
	}
	// macOS decomposes the accents in the names of extracted files.
	storedNames := map[string]string{}
	for _, name := range names {
		storedNames[norm.NFC.String(name)] = name
	}
	isExpected := map[string]bool{manifestName: true, signatureName: true}
	var errs []error
	for _, file := range manifest.listFiles() {
		if file.Name = cmp.Or(storedNames[norm.NFC.String(file.Name)], file.Name); isExpected[file.Name] {
			return Manifest{}, fmt.Errorf("the manifest lists %q twice", file.Name)
		}
		isExpected[file.Name] = true
		errs = append(errs, verifyDigest(files, file))
	}
	for _, name := range names {
		// A second archive entry with a listed name could replace the verified one on extraction.
		if !isExpected[name] {
			errs = append(errs, fmt.Errorf("file %q was added: the manifest does not cover it", name))
		}
		delete(isExpected, name)
	}
	return manifest, errors.Join(errs...)
}

func readManifest(files fs.FS, trustedKey ed25519.PublicKey) (Manifest, error) {
	encoded, manifestErr := readFile(files, manifestName, maxManifestBytes)
	signature, signatureErr := readFile(files, signatureName, ed25519.SignatureSize)
	if err := errors.Join(manifestErr, signatureErr); err != nil {
		return Manifest{}, err
	}
	manifest, err := decodeManifest(encoded)
	switch {
	case err != nil:
		return Manifest{}, fmt.Errorf("parse %s: %w", manifestName, err)
	case manifest.Version != manifestVersion:
		return Manifest{}, fmt.Errorf("manifest version %d is not the supported version %d", manifest.Version, manifestVersion)
	case len(manifest.PublicKey) != ed25519.PublicKeySize || !ed25519.Verify(manifest.PublicKey, encoded, signature):
		return Manifest{}, fmt.Errorf("%s was altered: its signature does not match", manifestName)
	case trustedKey != nil && !trustedKey.Equal(manifest.PublicKey):
		return Manifest{}, fmt.Errorf("the export is signed by key %s, not by the trusted key %s", FormatKey(manifest.PublicKey), FormatKey(trustedKey))
	}
	return manifest, nil
}

func readFile(files fs.FS, name string, limitBytes int64) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, limitBytes+1))
	if err == nil && int64(len(content)) > limitBytes {
		err = fmt.Errorf("size exceeds the limit of %d bytes", limitBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return content, nil
}

func verifyDigest(files fs.FS, expected File) error {
	file, err := files.Open(expected.Name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrInvalid) {
		return fmt.Errorf("file %q is missing", expected.Name)
	} else if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	size, err := io.Copy(digest, io.LimitReader(file, expected.Bytes+1))
	if err != nil && !errors.Is(err, zip.ErrChecksum) {
		return fmt.Errorf("read %q: %w", expected.Name, err)
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); size != expected.Bytes || actual != expected.SHA256 {
		return fmt.Errorf("file %q was altered: its SHA-256 is not %q", expected.Name, expected.SHA256)
	}
	return nil
}

// FormatKey returns key in base64, as the manifest has it.
func FormatKey(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// ParseKey is the inverse of FormatKey.
func ParseKey(text string) (ed25519.PublicKey, error) {
	key, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key %q is not %d bytes in base64", text, ed25519.PublicKeySize)
	}
	return key, nil
}

// FormatFingerprint returns the SHA-256 of key in groups of four hexadecimal digits.
func FormatFingerprint(key ed25519.PublicKey) string { return formatDigest(sha256.Sum256(key)) }

func formatDigest(digest [sha256.Size]byte) string {
	var groups []string
	for group := range slices.Chunk(digest[:], 2) {
		groups = append(groups, fmt.Sprintf("%X", group))
	}
	return strings.Join(groups, " ")
}

// NormalizeFingerprint converts a fingerprint in any letter case and grouping to the form of FormatFingerprint.
func NormalizeFingerprint(text string) (string, error) {
	groups := strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == ':' || r == '-' })
	digest, err := hex.DecodeString(strings.Join(groups, ""))
	if err != nil || len(digest) != sha256.Size {
		return "", fmt.Errorf("fingerprint %q is not %d hexadecimal digits", text, 2*sha256.Size)
	}
	return formatDigest([sha256.Size]byte(digest)), nil
}
