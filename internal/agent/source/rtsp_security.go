package source

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/icholy/digest"
)

// fingerprintOption is in the URL's fragment, since the query belongs to the camera.
const fingerprintOption = "fingerprint"

// buildTLSConfig returns a configuration that accepts only the certificate whose fingerprint location gives, or one that
// verifies the certificate as usual if it gives none.
func buildTLSConfig(location *url.URL) (*tls.Config, error) {
	options, err := parseOptions(location.EscapedFragment(), fingerprintOption)
	if err != nil || len(options) == 0 {
		return &tls.Config{}, err
	}
	text := options.Get(fingerprintOption)
	expected, err := hex.DecodeString(strings.ReplaceAll(text, ":", ""))
	if err != nil || len(expected) != sha256.Size {
		return nil, errors.New("the fingerprint is not a SHA-256 digest of 64 hexadecimal digits")
	}
	if location.Scheme != "rtsps" {
		return nil, errors.New("a fingerprint needs the scheme rtsps")
	}
	verify := func(state tls.ConnectionState) error {
		if actual := sha256.Sum256(state.PeerCertificates[0].Raw); !bytes.Equal(actual[:], expected) {
			return trustedError{fmt.Errorf("the camera's certificate has the fingerprint %x, not %x", actual, expected)}
		}
		return nil
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}, nil
}

func isUnauthorized(err error) bool {
	status, ok := errors.AsType[liberrors.ErrClientBadStatusCode](err)
	return ok && status.Code == base.StatusUnauthorized
}

// sendAuthorized repeats a request once if the camera answers it with a new challenge. gortsplib does so only for the
// first challenge of a connection.
func sendAuthorized(send func() (*base.Response, error)) error {
	_, err := send()
	if !isUnauthorized(err) {
		return err
	}
	// A camera may close the connection after a wrong password, which must remain the reported cause.
	if response, repeatedError := send(); response != nil {
		return repeatedError
	}
	return err
}

// digestAuthenticator replaces gortsplib's Digest authorization, which lacks qop, opaque and changing nonces (RFC 7616).
type digestAuthenticator struct {
	user         *url.Userinfo
	challenge    *digest.Challenge
	requestCount int
}

func (a *digestAuthenticator) readChallenge(response *base.Response) {
	if challenge, err := digest.FindChallenge(http.Header{"Www-Authenticate": response.Header["WWW-Authenticate"]}); err == nil {
		a.challenge, a.requestCount = challenge, 0
	}
}

func (a *digestAuthenticator) authorizeRequest(request *base.Request) {
	if a.challenge == nil || a.user == nil {
		return
	}
	a.requestCount++
	password, _ := a.user.Password()
	credentials, err := digest.Digest(a.challenge, digest.Options{
		Method:   string(request.Method),
		URI:      request.URL.CloneWithoutCredentials().String(),
		Count:    a.requestCount,
		Username: a.user.Username(),
		Password: password,
	})
	if err == nil {
		request.Header["Authorization"] = base.HeaderValue{credentials.String()}
	}
}
