package source

import (
	"errors"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"
	"github.com/bluenviron/gortsplib/v5/pkg/mikey"
	"github.com/pion/srtp/v3"
)

// srtpMasterKeySize is the size of the AES key that precedes the salt in a MIKEY message.
const srtpMasterKeySize = 16

// parseKeyMessage returns the MIKEY message of a SETUP request or response, or nil.
func parseKeyMessage(header base.Header) *mikey.Message {
	var parsed headers.KeyMgmt
	if parsed.Unmarshal(header["KeyMgmt"]) != nil {
		return nil
	}
	return parsed.MikeyMessage
}

// findMasterKey returns the first key of message, or a zero value.
func findMasterKey(message *mikey.Message) mikey.SubPayloadKeyData {
	for _, payload := range message.Payloads {
		if keys, ok := payload.(*mikey.PayloadKEMAC); ok && len(keys.SubPayloads) > 0 {
			return *keys.SubPayloads[0]
		}
	}
	return mikey.SubPayloadKeyData{}
}

// newSRTPContext returns a context for the key of message, with the only profile that gortsplib accepts.
func newSRTPContext(message *mikey.Message) (*srtp.Context, error) {
	key := findMasterKey(message)
	if len(key.KeyData) < srtpMasterKeySize {
		return nil, errors.New("the MIKEY message has no SRTP master key")
	}
	context, err := srtp.CreateContext(key.KeyData[:srtpMasterKeySize], key.KeyData[srtpMasterKeySize:],
		srtp.ProtectionProfileAes128CmHmacSha1_80, srtp.MasterKeyIndicator(key.SPI))
	if err != nil {
		return nil, err
	}
	for _, stream := range message.Header.CSIDMapInfo {
		context.SetROC(stream.SSRC, stream.ROC)
	}
	return context, nil
}
