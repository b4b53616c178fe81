package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// ShareTerms say what a share link shows, and until when.
type ShareTerms struct {
	// Title, of at most 100 characters, is the only text that a guest sees.
	Title string `json:"title,omitempty"`
	// Cameras has 1 to 16 entries.
	Cameras []CameraID `json:"cameras"`
	// Period is the recording that a guest may replay. Without it, the link is live only.
	Period TimeRange `json:"period,omitzero"`
	// OmitLive leaves only Period.
	OmitLive bool `json:"omit_live,omitempty"`
	// Audio adds the cameras' sound.
	Audio bool `json:"audio,omitempty"`
	// ExpiresAt is at most 30 days ahead.
	ExpiresAt Timestamp `json:"expires_at"`
}

// NewShareLink is the body of CreateShareLink.
type NewShareLink struct {
	ShareTerms
	// Passcode is empty, or has 6 to 64 characters.
	Passcode string `json:"passcode,omitempty"`
}

// ShareState says whether a share link works now.
type ShareState string

// The states of a share link. It is suspended while its creator is not an enabled supervisor or administrator.
const (
	ShareActive    ShareState = "active"
	ShareSuspended ShareState = "suspended"
	ShareExpired   ShareState = "expired"
	ShareRevoked   ShareState = "revoked"
)

// ShareLink describes a link. Its Cameras are those in the caller's groups.
type ShareLink struct {
	ID string `json:"id"`
	ShareTerms
	// CameraNames has the name of each of Cameras.
	CameraNames []string   `json:"camera_names"`
	State       ShareState `json:"state"`
	HasPasscode bool       `json:"has_passcode"`
	CreatedBy   string     `json:"created_by"`
	CreatedAt   Timestamp  `json:"created_at"`
	RevokedBy   string     `json:"revoked_by,omitempty"`
	RevokedAt   Timestamp  `json:"revoked_at,omitzero"`
	// URL, whose fragment is the secret, and QRCode, a data URL of a PNG image of it, are set only when the link is created.
	URL    string `json:"url,omitempty"`
	QRCode string `json:"qr_code,omitempty"`
}

// ShareLinkList is the response of ListShareLinks.
type ShareLinkList struct {
	Links []ShareLink `json:"links"`
}

// GuestSignIn is the body of OpenShareLink.
type GuestSignIn struct {
	// Secret is the fragment of ShareLink.URL.
	Secret   string `json:"secret"`
	Passcode string `json:"passcode,omitempty"`
}

// GuestSession is all that the holder of a share link learns. Its Cameras are those that the link shows now.
type GuestSession struct {
	ShareTerms
	// Token is set only in the response of OpenShareLink.
	Token string `json:"token,omitempty"`
	// Time is the cluster time.
	Time Timestamp `json:"time"`
	// Addresses are the base URLs of the cluster, at each of which Token is valid.
	Addresses []string `json:"addresses"`
}

// CreateShareLink needs the supervisor role. The cluster does not keep the link's URL.
func (c *Client) CreateShareLink(ctx context.Context, link NewShareLink) (ShareLink, error) {
	return fetchJSON[ShareLink](ctx, c, newRequest(http.MethodPost, "/share-links", link))
}

// ListShareLinks returns the links of camera, or for zero those of all the caller's cameras, the newest first.
// A link stays listed for a week after its expiry.
func (c *Client) ListShareLinks(ctx context.Context, camera CameraID) ([]ShareLink, error) {
	query := url.Values{}
	if camera != 0 {
		query.Set("camera", fmt.Sprint(camera))
	}
	list, err := fetchJSON[ShareLinkList](ctx, c, newQuery("/share-links", query))
	return list.Links, err
}

// RevokeShareLink ends a link and its open streams. It is idempotent.
func (c *Client) RevokeShareLink(ctx context.Context, id string) (ShareLink, error) {
	r := newRequest(http.MethodDelete, "/share-links/"+url.PathEscape(id), nil)
	r.idempotent = true
	return fetchJSON[ShareLink](ctx, c, r)
}

// OpenShareLink needs no credential. Use the Token in the Config of another Client, which can then watch and replay.
func (c *Client) OpenShareLink(ctx context.Context, request GuestSignIn) (GuestSession, error) {
	return fetchJSON[GuestSession](ctx, c, newRepeatableRequest("/guest-session", request))
}
