package wire

// enrolmentTokenPrefix carries the format version.
const enrolmentTokenPrefix = "fieldcamgw1_"

// EnrolmentToken is all that a new gateway needs to reach its cluster.
type EnrolmentToken struct {
	Name   string `cbor:"1,keyasint"`
	Secret string `cbor:"2,keyasint"`
	// Addresses are base URLs of the nodes' API.
	Addresses []string `cbor:"3,keyasint"`
	// Authority is the certificate, in DER, that signs the nodes' default HTTPS certificates.
	Authority []byte `cbor:"4,keyasint"`
}

// Encode returns the pasteable form of t, which is like that of a StreamKey.
func (t EnrolmentToken) Encode() string { return encodePasteable(enrolmentTokenPrefix, t) }

// ParseEnrolmentToken decodes the result of Encode. Its errors never quote text.
func ParseEnrolmentToken(text string) (EnrolmentToken, error) {
	return parsePasteable[EnrolmentToken]("enrolment token", enrolmentTokenPrefix, trimPasted(text))
}
