package bucket

import (
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Check verifies that the server accepts the credentials, that the bucket exists and can be listed, and that no
// enabled lifecycle rule expires objects or moves them to a storage class that cannot be read directly.
// Put calls it until it has succeeded, because some servers create a misspelled bucket on the first write.
func (s *S3) Check(ctx context.Context) error {
	err := s.checkBucket(ctx)
	if !errors.Is(err, ErrUnavailable) {
		s.isChecked.Store(err == nil)
	}
	return err
}

func (s *S3) checkBucket(ctx context.Context) error {
	for _, err := range s.List(ctx, Query{IsDelimited: true}) {
		if err != nil {
			return err
		}
		break
	}
	// The library keeps only the last transition of a rule.
	var transitions struct {
		Rules []struct {
			StorageClasses []string `xml:"Transition>StorageClass"`
		} `xml:"Rule"`
	}
	rules, err := s.client.GetBucketLifecycle(withInspector(ctx, func(_ *http.Request, document []byte) error {
		transitions.Rules = nil
		return xml.Unmarshal(document, &transitions)
	}), s.name)
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusNotFound || status == http.StatusNotImplemented {
		return nil
	}
	if err != nil {
		return s.wrapError("get the lifecycle rules", "", err)
	}
	for index, rule := range rules.Rules {
		isExpiring := !rule.Expiration.IsDaysNull() || !rule.Expiration.IsDateNull() || !rule.AllVersionsExpiration.IsNull()
		isOffline := slices.ContainsFunc(transitions.Rules[index].StorageClasses, func(class string) bool {
			return class == "GLACIER" || class == "DEEP_ARCHIVE"
		})
		if rule.Status != "Disabled" && (isExpiring || isOffline) {
			return fmt.Errorf("%w: lifecycle rule %q of bucket %q expires objects or moves them offline, regardless of holds; "+
				"remove the rule", ErrMisconfigured, rule.ID, s.name)
		}
	}
	return nil
}

// wrapError adds the operation, its parameters and the class of err, which may be nil.
func (s *S3) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	for wrapper := new(url.Error); errors.As(err, &wrapper); { // It would repeat the endpoint and the key.
		err = wrapper.Err
	}
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		// Some servers repeat an unknown ID, which is the secret if the two settings were swapped.
		response.Message = strings.ReplaceAll(response.Message, s.accessKeyID, "ACCESS_KEY_ID")
		err = response
	}
	if key != "" {
		operation = fmt.Sprintf("%s %q", operation, key)
	}
	return fmt.Errorf("%s in bucket %q at %s: %w: %w", operation, s.name, s.client.EndpointURL(), s.classifyError(err), err)
}

func (s *S3) classifyError(err error) error {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted ||
		errors.Is(err, http.ErrSchemeMismatch) {
		return fmt.Errorf("%w: check the endpoint and its certificate authority", ErrMisconfigured)
	}
	response := minio.ToErrorResponse(err)
	// Without an S3 error document the library derives Code from the status, so a proxy's 404 would be NoSuchKey.
	hasDocument := response.XMLName.Local == "Error"
	switch {
	case errors.Is(err, ErrRangeIgnored):
		return fmt.Errorf("%w: check the endpoint and any proxy in front of the store", ErrMisconfigured)
	case hasDocument && response.Code == minio.NoSuchKey:
		return ErrNotFound
	case hasDocument && response.Code == minio.NoSuchBucket:
		return fmt.Errorf("%w: check the bucket's name, or create the bucket", ErrMisconfigured)
	case response.Code == minio.AuthorizationHeaderMalformed, response.Code == minio.InvalidRegion,
		response.StatusCode/100 == 3:
		return fmt.Errorf("%w: check the endpoint and the region %q", ErrMisconfigured, s.region)
	case response.Code == "RequestTimeTooSkewed":
		return fmt.Errorf("%w: check the clocks of this host and of the server", ErrMisconfigured)
	case response.StatusCode == http.StatusForbidden, response.StatusCode == http.StatusUnauthorized:
		return fmt.Errorf("%w: check the credentials and their permissions", ErrMisconfigured)
	case !hasDocument && (response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusBadRequest):
		return fmt.Errorf("%w: check the endpoint, whose status %d is no S3 response", ErrMisconfigured, response.StatusCode)
	}
	return ErrUnavailable
}
