package source

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
)

var (
	// leadingWordsPattern matches an error of gortsplib up to the first value that it quotes, or a codec's name.
	leadingWordsPattern = regexp.MustCompile(`^[A-Za-z0-9 -]{0,80}`)
	wordPattern         = regexp.MustCompile(`[a-z0-9]+`)
)

// trustedError is an error of this package that passes through gortsplib. It quotes nothing from the camera.
type trustedError struct{ error }

// replyFilter keeps a camera's replies out of errors and logs, since a camera may echo its URL or password.
type replyFilter struct{ secretWords []string }

func newReplyFilter(location *url.URL) replyFilter {
	password, _ := location.User.Password()
	return replyFilter{wordPattern.FindAllString(strings.ToLower(password+" "+location.Path+" "+location.RawQuery), -1)}
}

// filterText returns the leading words of text, up to any that is in the URL's password, path or query.
func (f replyFilter) filterText(text string) string {
	text = leadingWordsPattern.FindString(text)
	for _, span := range wordPattern.FindAllStringIndex(strings.ToLower(text), -1) {
		if slices.Contains(f.secretWords, strings.ToLower(text[span[0]:span[1]])) {
			return text[:span[0]] + "(not shown)"
		}
	}
	return strings.TrimSpace(text)
}

// explainError replaces an error of gortsplib with one that has the cause and any remedy, and no secret.
func (f replyFilter) explainError(err error) error {
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	if trusted, ok := errors.AsType[trustedError](err); ok {
		return trusted
	}
	if status, ok := errors.AsType[liberrors.ErrClientBadStatusCode](err); ok {
		if status.Message = base.StatusMessages[status.Code]; isUnauthorized(err) {
			return fmt.Errorf("the camera refused the user name or password; give them as rtsp://USER:PASSWORD@HOST/PATH: %w", status)
		}
		return status
	}
	if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("the camera's certificate is not trusted; to accept it, append #%s=%x to the URL: %s", fingerprintOption,
			sha256.Sum256(failure.UnverifiedCertificates[0].Raw), f.filterText(strings.TrimPrefix(failure.Err.Error(), "x509: ")))
	}
	if failure, ok := errors.AsType[*net.DNSError](err); ok { // After a redirect, the name is the camera's text.
		return fmt.Errorf("look up the camera's address: %s", failure.Err)
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && (failure.Timeout() || errors.As(err, new(syscall.Errno))) {
		return failure
	}
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	return fmt.Errorf("RTSP: %s", f.filterText(strings.ReplaceAll(strings.TrimPrefix(err.Error(), "remote error: "), "tls:", "TLS")))
}
