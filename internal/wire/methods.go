package wire

// The methods of an agent for diagnosis and keys, as in Read.Name.
const (
	// MethodReadLog takes a decimal number of lines, or nothing for all. It answers with the end of the log, in gzip.
	MethodReadLog = "log"
	// MethodBuildReport answers with a JSON object, in gzip.
	MethodBuildReport = "report"
	// MethodPrepareKey answers with a PreparedKey, once its private key is on the agent's disk.
	MethodPrepareKey = "key/prepare"
	// MethodConfirmKey answers with nothing, once the agent's disk has the session's key as the current one.
	MethodConfirmKey = "key/confirm"
)

// PreparedKey is the key with which an agent can connect from now on, beside its current one.
type PreparedKey struct {
	PublicKey PublicKey `cbor:"1,keyasint"`
	// IsReused says that the key was made for an earlier rotation that did not end, so a copy of the device may have it.
	IsReused bool `cbor:"2,keyasint,omitempty"`
}

// Encode returns the CBOR form of k.
func (k PreparedKey) Encode() []byte { return encodeCBOR(k) }

// ParsePreparedKey decodes the result of PreparedKey.Encode.
func ParsePreparedKey(data []byte) (PreparedKey, error) { return decodeCBOR[PreparedKey](data) }
