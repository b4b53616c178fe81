package emulator

import (
	"fmt"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

// answerCall serves only the methods of a key rotation.
func (d *Device) answerCall(now media.Instant, method string) (answer []byte, err error) {
	switch method {
	case wire.MethodPrepareKey:
		answer = d.agent.PrepareKey(now).Encode()
	case wire.MethodConfirmKey:
	default:
		return nil, fmt.Errorf("a simulated agent does not serve the method %q", method)
	}
	d.keyring, _ = d.agent.GetKeyring()
	return answer, nil
}
