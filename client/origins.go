package client

import (
	"context"
	"net/http"
	"net/url"
)

// NewOrigin is the body of AddOrigin.
type NewOrigin struct {
	// Origin is a scheme, a host and an optional port, such as https://cad.example:8443.
	Origin string `json:"origin"`
}

// Origin is a web origin whose pages may call the API and embed the page of a share link.
type Origin struct {
	Origin    string    `json:"origin"`
	CreatedBy string    `json:"created_by"`
	CreatedAt Timestamp `json:"created_at"`
}

// OriginList is the response of ListOrigins.
type OriginList struct {
	Origins []Origin `json:"origins"`
}

// ListOrigins needs the administrator role.
func (c *Client) ListOrigins(ctx context.Context) ([]Origin, error) {
	list, err := fetchJSON[OriginList](ctx, c, newQuery("/origins", nil))
	return list.Origins, err
}

// AddOrigin lists an origin. It needs an administrator of all groups.
func (c *Client) AddOrigin(ctx context.Context, origin string) (Origin, error) {
	return fetchJSON[Origin](ctx, c, newRequest(http.MethodPost, "/origins", NewOrigin{origin}))
}

// RemoveOrigin refuses the further requests of an origin's pages. It needs an administrator of all groups.
func (c *Client) RemoveOrigin(ctx context.Context, origin string) error {
	r := newRequest(http.MethodDelete, "/origins", nil)
	r.query = url.Values{"origin": {origin}}
	return c.sendCommand(ctx, r)
}
