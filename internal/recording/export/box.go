package export

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/abema/go-mp4"
)

const boxHeaderSize = 8

// box is a tree of MP4 boxes. go-mp4 encodes the fields; its own tree writer needs a seekable output.
type box struct {
	fields   mp4.IImmutableBox
	children []box
}

func newBox(fields mp4.IImmutableBox, children ...box) box { return box{fields, children} }

func (b box) encode(buffer *bytes.Buffer) error {
	start := buffer.Len()
	buffer.Write(encodeBoxHeader(b.fields.GetType(), 0))
	if _, err := mp4.Marshal(buffer, b.fields, mp4.Context{}); err != nil {
		return fmt.Errorf("encode MP4 box %v: %w", b.fields.GetType(), err)
	}
	for _, child := range b.children {
		if err := child.encode(buffer); err != nil {
			return err
		}
	}
	copy(buffer.Bytes()[start:], encodeBoxHeader(b.fields.GetType(), buffer.Len()-start-boxHeaderSize))
	return nil
}

func encodeBoxHeader(boxType mp4.BoxType, contentSize int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(boxHeaderSize+contentSize)), boxType[:]...)
}
