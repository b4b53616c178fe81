package mesh

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/flynn/noise"
)

// crypto/tls copies each byte twice in each direction. A lane therefore uses TLS only for a
// Noise_NNpsk0_25519_AES128GCM_SHA256 handshake, and then carries its bytes in Noise transport messages, called records here:
//
//	0                  2
//	| size, big-endian | ciphertext | tag |
const (
	recordHeaderSize = 2
	tagSize          = 16
	recordOverhead   = recordHeaderSize + tagSize
	// handshakeMessageSize holds an ephemeral key and an empty payload.
	handshakeMessageSize = 32 + tagSize
	exporterLabel        = "EXPERIMENTAL fieldcam mesh lane"
	// recordsPerKey keeps a key below 64 GiB, well within the limits of AES-GCM.
	recordsPerKey = 1 << 20
)

var cipherSuite = noise.NewCipherSuite(noise.DH25519, aes128GCM{}, noise.HashSHA256)

// newHandshake takes the pre-shared key from the exporter of conn, which has authenticated both nodes.
func newHandshake(conn *tls.Conn, isDialer bool) (*noise.HandshakeState, error) {
	state := conn.ConnectionState()
	key, err := state.ExportKeyingMaterial(exporterLabel, nil, 32)
	if err != nil {
		return nil, err
	}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: cipherSuite, Pattern: noise.HandshakeNN, Initiator: isDialer, PresharedKey: key,
	})
}

// runHandshake returns the cipher of the records from the dialer to the acceptor.
func runHandshake(conn *tls.Conn, isDialer bool) (cipher *noise.CipherState, err error) {
	handshake, err := newHandshake(conn, isDialer)
	for isWriting := isDialer; err == nil && cipher == nil; isWriting = !isWriting {
		message := make([]byte, handshakeMessageSize)
		if isWriting {
			if message, cipher, _, err = handshake.WriteMessage(nil, nil); err == nil {
				_, err = conn.Write(message)
			}
		} else if _, err = io.ReadFull(conn, message); err == nil {
			_, cipher, _, err = handshake.ReadMessage(nil, message)
		}
	}
	return cipher, err
}

func rekeyIfDue(cipher *noise.CipherState) {
	if cipher.Nonce()%recordsPerKey == 0 {
		cipher.Rekey()
	}
}

// recordWriter encrypts from the caller's memory into the chunks that the kernel reads.
type recordWriter struct {
	cipher *noise.CipherState
	// extendOutput is Extend of an eventloop.ChunkQueue.
	extendOutput func(minSize, maxSize int) []byte
}

func (w *recordWriter) Write(plaintext []byte) (count int, err error) {
	for count < len(plaintext) {
		record := w.extendOutput(recordOverhead+1, recordHeaderSize+min(len(plaintext)-count+tagSize, noise.MaxMsgLen))
		end := count + len(record) - recordOverhead
		header := binary.BigEndian.AppendUint16(record[:0], uint16(len(record)-recordHeaderSize))
		if _, err := w.cipher.Encrypt(header, nil, plaintext[count:end]); err != nil {
			return count, err
		}
		rekeyIfDue(w.cipher)
		count = end
	}
	return count, nil
}

// recordReader decrypts a record straight into the caller's buffer if it fits, and in place otherwise.
type recordReader struct {
	cipher *noise.CipherState
	// readInPlace is that of an eventloop.Conn.
	readInPlace func(size int) ([]byte, error)
	unread      []byte
}

func (r *recordReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		header, err := r.readInPlace(recordHeaderSize)
		if err != nil {
			return 0, err
		}
		record, err := r.readInPlace(int(binary.BigEndian.Uint16(header)))
		if err != nil {
			return 0, err
		}
		if len(record)-tagSize <= len(buffer) {
			plaintext, err := r.decryptRecord(buffer, record)
			return len(plaintext), err
		}
		if r.unread, err = r.decryptRecord(record, record); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *recordReader) decryptRecord(destination, record []byte) ([]byte, error) {
	plaintext, err := r.cipher.Decrypt(destination[:0], nil, record)
	if err != nil {
		return nil, fmt.Errorf("decrypt record %d of %d bytes: %w", r.cipher.Nonce(), len(record), err)
	}
	rekeyIfDue(r.cipher)
	return plaintext, nil
}
