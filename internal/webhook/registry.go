package webhook

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	mathrand "math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
)

const (
	// KeyPrefix precedes the name in the control key of each webhook.
	KeyPrefix = "webhooks/"
	// MaxCount is the largest number of webhooks.
	MaxCount      = 32
	maxGroupCount = 1000
	// maxClockError is far above the difference between the cluster times of two nodes.
	maxClockError = 2 * time.Second
	// secretOverlap is how long after a rotation messages also carry the signature of the previous secret.
	secretOverlap = 24 * time.Hour
	// maxRegistryAge bounds how long after a change a node that reaches a quorum sends by the previous registry.
	maxRegistryAge = time.Second
	// refreshTimeout is short, because alerts are sent without a quorum too.
	refreshTimeout = 2 * time.Second
)

var (
	schema      = control.Schema[endpoint]{Prefix: KeyPrefix, Version: 1, Tracking: control.TrackWrites}
	namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)
)

// endpointID tells a webhook from an earlier one of the same name. It is never zero.
type endpointID uint64

// endpoint is the row of one webhook. Its Events and Groups never change, so every node derives the same receivers of an event.
type endpoint struct {
	client.NewWebhook
	ID        endpointID      `json:"id,string"`
	CreatedBy string          `json:"created_by"`
	CreatedAt media.Timestamp `json:"created_at"`
	// The signing keys are derived from the cluster's secret and these salts.
	Salt         string          `json:"salt"`
	PreviousSalt string          `json:"previous_salt,omitempty"`
	RotatedAt    media.Timestamp `json:"rotated_at,omitzero"`
}

// getStart returns the time of the first event that e gets. If cluster time has stepped back since its creation, it gets what is new.
func (e *endpoint) getStart(now media.Timestamp) media.Timestamp {
	if e.CreatedAt.Sub(now) > maxClockError {
		return now.Add(-time.Minute)
	}
	return e.CreatedAt
}

// hasTargetOf reports whether e and other are versions of one webhook that send to the same receiver.
func (e *endpoint) hasTargetOf(other *endpoint) bool {
	return e.ID == other.ID && e.URL == other.URL && e.CACertificate == other.CACertificate
}

// isReceiverOf reports whether e must get the event.
func (e *endpoint) isReceiverOf(candidate *event, now media.Timestamp) bool {
	return candidate.Time >= e.getStart(now) && slices.Contains(e.Events, candidate.Type) &&
		(candidate.Group == "" || auth.Grant{Groups: e.Groups}.CoversGroup(candidate.Group))
}

// refreshRegistry waits until s.endpoints has every commit, unless that was tried within maxRegistryAge.
func (s *Service) refreshRegistry(ctx context.Context) {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	if time.Since(s.refreshedAt) < maxRegistryAge {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if err := s.config.Store.Sync(ctx); err != nil {
		s.config.Logger.Debug("sending by a list of webhooks that may be outdated", "error", err)
	}
	s.refreshedAt = time.Now()
}

func (s *Service) deriveKey(salt string) []byte {
	mac := hmac.New(sha256.New, s.config.Secret)
	mac.Write([]byte("webhook signing key " + salt))
	return mac.Sum(nil)
}

func (s *Service) listSigningKeys(e *endpoint) [][]byte {
	keys := [][]byte{s.deriveKey(e.Salt)}
	if e.PreviousSalt != "" && s.config.Now().Sub(e.RotatedAt) < secretOverlap {
		keys = append(keys, s.deriveKey(e.PreviousSalt))
	}
	return keys
}

func (s *Service) describeSecret(e *endpoint) client.WebhookSecret {
	return client.WebhookSecret{Name: e.Name, Secret: "whsec_" + base64.StdEncoding.EncodeToString(s.deriveKey(e.Salt))}
}

// parseWebhook validates request, and fills in its defaults.
func parseWebhook(request client.NewWebhook) (client.NewWebhook, error) {
	if request.Name = strings.ToLower(request.Name); !namePattern.MatchString(request.Name) {
		return request, apierror.Errorf(apierror.Invalid,
			`name %.80q must be 1 to 64 letters, digits, ".", "_" or "-", and start with a letter or digit`, request.Name)
	}
	allTypes := client.ListWebhookEventTypes()
	for _, eventType := range request.Events {
		if !slices.Contains(allTypes, eventType) {
			return request, apierror.Errorf(apierror.Invalid, "events has %.40q, expected any of %q", eventType, allTypes)
		}
	}
	requested := request.Events
	request.Events = slices.DeleteFunc(allTypes, func(t client.WebhookEventType) bool { return len(requested) > 0 && !slices.Contains(requested, t) })
	if len(request.Groups) > maxGroupCount {
		return request, apierror.Errorf(apierror.Invalid, "groups has %d entries, more than the limit of %d", len(request.Groups), maxGroupCount)
	}
	var groups []string
	for _, text := range request.Groups {
		group, err := fleet.ParseGroup(text)
		if text == auth.AllGroups {
			group = text
		} else if err != nil {
			return request, err
		}
		groups = append(groups, group)
	}
	if request.Groups = slices.Compact(slices.Sorted(slices.Values(groups))); len(groups) == 0 || slices.Contains(groups, auth.AllGroups) {
		request.Groups = []string{auth.AllGroups}
	}
	return request, validateTarget(request.URL, request.CACertificate)
}

// AddWebhook registers a webhook for the events from now on.
func (s *Service) AddWebhook(ctx context.Context, request client.NewWebhook, createdBy string) (client.WebhookSecret, error) {
	request, err := parseWebhook(request)
	if err = cmp.Or(err, s.config.Store.Sync(ctx)); err != nil {
		return client.WebhookSecret{}, err
	}
	if s.endpoints.Len() >= MaxCount {
		return client.WebhookSecret{}, apierror.Errorf(apierror.Conflict, "the cluster has its limit of %d webhooks", MaxCount)
	}
	added := endpoint{NewWebhook: request, ID: endpointID(mathrand.Uint64() | 1), CreatedBy: createdBy, CreatedAt: s.config.Now(), Salt: rand.Text()}
	_, err = schema.Modify(ctx, s.config.Store, request.Name, func(row *endpoint, exists bool) error {
		if exists {
			return apierror.Errorf(apierror.Conflict, "webhook %q already exists", request.Name)
		}
		*row = added
		return nil
	})
	if err != nil {
		return client.WebhookSecret{}, err
	}
	return s.describeSecret(&added), nil
}

func newNotFoundError(name string) error {
	return apierror.Errorf(apierror.NotFound, "webhook %.80q does not exist", name)
}

func (s *Service) modifyEndpoint(ctx context.Context, name string, modify func(*endpoint) error) (endpoint, error) {
	row, err := schema.Modify(ctx, s.config.Store, strings.ToLower(name), func(row *endpoint, exists bool) error {
		if !exists {
			return newNotFoundError(name)
		}
		return modify(row)
	})
	return row.Value, err
}

// UpdateWebhook changes where the events of a webhook go, and returns the result.
func (s *Service) UpdateWebhook(ctx context.Context, name string, update client.WebhookUpdate) (client.NewWebhook, error) {
	if update == (client.WebhookUpdate{}) {
		return client.NewWebhook{}, apierror.Errorf(apierror.Invalid, "the update has neither url nor ca_certificate")
	}
	updated, err := s.modifyEndpoint(ctx, name, func(e *endpoint) error {
		if e.URL = cmp.Or(update.URL, e.URL); update.CACertificate != nil {
			e.CACertificate = *update.CACertificate
		}
		return validateTarget(e.URL, e.CACertificate)
	})
	return updated.NewWebhook, err
}

// RotateSecret replaces the secret of a webhook.
func (s *Service) RotateSecret(ctx context.Context, name string) (client.WebhookSecret, error) {
	rotated, err := s.modifyEndpoint(ctx, name, func(e *endpoint) error {
		e.Salt, e.PreviousSalt, e.RotatedAt = rand.Text(), e.Salt, s.config.Now()
		return nil
	})
	if err != nil {
		return client.WebhookSecret{}, err
	}
	return s.describeSecret(&rotated), nil
}

// DeleteWebhook removes a webhook. Each index node then drops its pending events.
func (s *Service) DeleteWebhook(ctx context.Context, name string) error {
	for {
		row, err := schema.Read(ctx, s.config.Store, strings.ToLower(name))
		if err != nil || !row.Exists() {
			return cmp.Or(err, newNotFoundError(name))
		}
		if _, err := s.config.Store.Commit(ctx, schema.DeleteOp(row.Name).IfRevision(row.Revision)); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

// DescribeOp returns the detail of the audit event for a write of a webhook's row.
func DescribeOp(op control.Op) string {
	row, err := control.Codec[endpoint]{Version: schema.Version}.Decode(op.Value)
	if err != nil { // A deletion has no value.
		return strings.TrimPrefix(op.Key, KeyPrefix)
	}
	return FormatTarget(row.NewWebhook)
}
