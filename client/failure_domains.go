package client

import (
	"context"
	"net/http"
	"net/url"
)

// DrainFailureDomain is DrainNode for all nodes of a failure domain, such as a site, at once.
func (c *Client) DrainFailureDomain(ctx context.Context, domain string, draining bool) error {
	r := newRequest(http.MethodPut, "/failure-domains/"+url.PathEscape(domain)+"/draining", DrainRequest{draining})
	return c.sendCommand(ctx, r)
}
