package core

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"example.com/fieldcam/internal/agent/spool"
	"example.com/fieldcam/internal/bond"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// spoolCipher implements spool.Cipher. Disk jobs encrypt with a copy of their own, because a
// wire.SpoolCipher is not safe for concurrent use.
type spoolCipher struct{ encrypter, decrypter wire.SpoolCipher }

func (c *spoolCipher) WrappedKey() []byte {
	key := c.decrypter.WrappedKey()
	return key[:]
}

func (c *spoolCipher) Encrypt(buffer []byte, nonce uint64, plaintext []byte) []byte {
	return c.encrypter.Encrypt(buffer, nonce, plaintext)
}

func (c *spoolCipher) Decrypt(ciphertext []byte) ([]byte, error) {
	return c.decrypter.Decrypt(nil, ciphertext)
}

func computeKeyID(key wire.StreamKey) uint64 {
	digest := sha256.Sum256(key.Private[:])
	return binary.BigEndian.Uint64(digest[:])
}

func (c *Core) openSpool(newID media.SpoolID) error {
	cipher, err := wire.NewSpoolCipher(c.key.Camera, c.key.Cluster, c.config.Random)
	if err != nil {
		return err
	}
	c.spool, err = spool.Open(spool.Config{
		FS:          c.config.FS,
		Directory:   c.config.Directory,
		Budget:      cmp.Or(c.config.Budget, spool.NewBudget(c.config.SpoolLimit)),
		Camera:      c.key.DescribeCamera(),
		StreamKeyID: computeKeyID(c.key),
		SourceDelay: c.config.SourceDelay.Duration(),
		NewID:       newID,
		Run:         c.run,
		Cipher:      &spoolCipher{*cipher, *cipher},
		StartJob:    c.config.StartDiskJob,
	})
	return err
}

// readFrame supplies the sender's backfill.
func (c *Core) readFrame(sequence media.Sequence) (media.Frame, error) {
	frame, wrappedKey, ok := c.spool.Read(sequence)
	switch {
	case !ok && c.spool.Sendable().Contains(sequence):
		return media.Frame{}, bond.ErrFramePending
	case !ok: // It is acknowledged, withheld or unreadable.
		unsendable := media.SequenceRange{Start: sequence, End: math.MaxUint64}
		if later := c.spool.Sendable().Intersect(unsendable); len(later) > 0 {
			unsendable.End = later[0].Start
		}
		return media.Frame{}, bond.UnsendableError{Sequences: unsendable}
	case wrappedKey != nil:
		frame.Flags |= media.FlagEncrypted
		frame.Payload = slices.Concat(wrappedKey, frame.Payload)
	}
	return frame, nil
}

func (c *Core) handleFirstSend(sequence media.Sequence) {
	if c.sent.Contains(sequence) {
		return
	}
	c.sent.AddSequence(sequence)
	run, index, ok := c.spool.FindFrame(sequence)
	if run == c.run {
		c.firstUnsent[sequence.Series()] = max(c.firstUnsent[sequence.Series()], index+1)
	}
	if report := c.config.Observer.OnFirstSent; ok && report != nil {
		report(c.now, FrameID{run, index, sequence.Series()}, sequence, c.info.Epoch)
	}
}

func (c *Core) handleDurable(sequences media.SequenceRange) {
	c.requests.needsUpdate = c.requests.needsUpdate || len(c.requests.tracked) > 0
	c.spool.Acknowledge(sequences, func(run media.RunID, index uint32, sequence media.Sequence) {
		if sequence.Series() == media.SeriesEvent {
			c.markAlertReceived(run, index, sequence)
		}
		if report := c.config.Observer.OnDurable; report != nil {
			report(c.now, FrameID{run, index, sequence.Series()}, sequence, c.info.Epoch)
		}
	})
}

func (c *Core) handleRefused(sequences media.SequenceRange, reason media.FrameRefusal) {
	c.spool.MarkRefused(sequences)
	c.frameRefusal = reason
}
