package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/envproxy"
)

const (
	// requestTimeout covers one attempt. connectTimeout is shorter, so that a node whose site has lost its internet link soon yields.
	requestTimeout      = 10 * time.Second
	connectTimeout      = 3 * time.Second
	maxURLSize          = 2048
	maxCertificateSize  = 64 << 10
	maxResponseSize     = 64 << 10
	maxErrorTextLength  = 300
	idleConnectionLimit = 30 * time.Second
)

// isForbiddenAddress reports whether address is no receiver's. Link-local ones have the services of the host's platform.
func isForbiddenAddress(address netip.Addr) bool {
	address = address.Unmap()
	return address.IsLinkLocalUnicast() || address.IsMulticast() || address.IsUnspecified()
}

// validateTarget allows plain HTTP only where no public network carries it.
func validateTarget(text, caCertificate string) error {
	target, err := url.Parse(text)
	if err != nil || len(text) > maxURLSize || target.Hostname() == "" || target.Scheme != "https" && target.Scheme != "http" {
		return apierror.Errorf(apierror.Invalid, "url %.100q is not an http or https URL of at most %d bytes", text, maxURLSize)
	}
	address, _ := netip.ParseAddr(target.Hostname()) // A name gives the zero address, which is of no kind.
	port, portErr := strconv.ParseUint(target.Port(), 10, 16)
	switch {
	case target.User != nil:
		return apierror.Errorf(apierror.Invalid, "url has a user name or password; the receiver authenticates a message by its signature")
	case target.Port() != "" && (portErr != nil || port == 0):
		return apierror.Errorf(apierror.Invalid, "url has port %.20s, expected 1 to 65535", target.Port())
	case isForbiddenAddress(address):
		return apierror.Errorf(apierror.Invalid, "url has the link-local, multicast or unspecified address %s", address)
	case target.Scheme == "http" && target.Hostname() != "localhost" && !address.IsLoopback() && !address.IsPrivate():
		return apierror.Errorf(apierror.Invalid, "url must use https, because its host %.100q is not a private or loopback IP address", target.Hostname())
	}
	return validateCertificate(caCertificate)
}

// validateCertificate refuses any other block, because a list of webhooks would show a private key that was pasted with it.
func validateCertificate(text string) error {
	if text == "" {
		return nil
	}
	isValid := len(text) <= maxCertificateSize && x509.NewCertPool().AppendCertsFromPEM([]byte(text))
	for block, rest := pem.Decode([]byte(text)); isValid && block != nil; block, rest = pem.Decode(rest) {
		isValid = block.Type == "CERTIFICATE"
	}
	if !isValid {
		return apierror.Errorf(apierror.Invalid, "ca_certificate must have only certificates, in PEM, in at most %d bytes", maxCertificateSize)
	}
	return nil
}

// FormatTarget returns the name and the host of a webhook. The rest of its URL may hold a secret.
func FormatTarget(webhook client.NewWebhook) string {
	target, err := url.Parse(webhook.URL)
	if err != nil {
		return webhook.Name
	}
	return fmt.Sprintf("%s, to %s://%s", strings.ToLower(webhook.Name), target.Scheme, target.Host)
}

// statusError is the status of an answer that does not accept a message.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("the receiver answered with status %d", int(e))
}

// isRefusal reports whether the receiver has blamed the message, and not its own state or load.
func isRefusal(err error) bool {
	var status statusError
	return errors.As(err, &status) && status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}

// sender posts messages to one URL. It is safe for concurrent use.
type sender struct {
	url, caCertificate string
	transport          *http.Transport
}

func newSender(webhook client.NewWebhook) *sender {
	dialer := net.Dialer{Timeout: connectTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		if resolved, err := netip.ParseAddrPort(address); err != nil || isForbiddenAddress(resolved.Addr()) {
			return errors.New("the address is link-local, multicast or unspecified")
		}
		return nil
	}}
	transport := &http.Transport{
		Proxy: envproxy.FindProxy, DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{},
		MaxIdleConnsPerHost: int(laneCount) * maxInFlight, IdleConnTimeout: idleConnectionLimit, MaxResponseHeaderBytes: maxResponseSize,
	}
	if webhook.CACertificate != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(webhook.CACertificate))
	}
	return &sender{webhook.URL, webhook.CACertificate, transport}
}

// signMessage returns the value of the header webhook-signature.
func signMessage(keys [][]byte, id, timestamp string, body []byte) string {
	var signatures []string
	for _, key := range keys {
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
		signatures = append(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	return strings.Join(signatures, " ")
}

// sendMessage makes one attempt, and follows no redirect. Its error has neither the URL nor any text of the response.
func (s *sender) sendMessage(ctx context.Context, keys [][]byte, id eventID, body []byte, now time.Time) error {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, fmt.Errorf("no answer within %v", requestTimeout))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return errors.New("the URL is invalid")
	}
	timestamp := strconv.FormatInt(now.Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "fieldcam")
	request.Header.Set("Webhook-Id", id.String())
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", signMessage(keys, id.String(), timestamp, body))
	request.Header["Idempotency-Key"] = nil // It is not sent, and lets the transport repeat the request on a connection that was closed while idle.
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return describeTransportError(err)
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxResponseSize)) // This only keeps the connection.
	if response.StatusCode/100 != 2 {
		return statusError(response.StatusCode)
	}
	return nil
}

// describeTransportError replaces the errors that quote what a server of another protocol has sent.
func describeTransportError(err error) error {
	if strings.Contains(err.Error(), "malformed") {
		return errors.New("the receiver's answer is not HTTP")
	}
	return fmt.Errorf("%.*s", maxErrorTextLength, err.Error())
}
