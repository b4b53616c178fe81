// Package basemap fetches map tiles and address matches from the servers that the operator has named.
// Browsers ask a node, so those servers need no CORS, no certificate that browsers trust and no
// route from the dispatchers' network.
//
// It imports only the client's types and starts no goroutine.
package basemap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/envproxy"
)

const (
	// MaxZoom is the deepest level of tiles.
	MaxZoom = 22

	requestTimeout  = 8 * time.Second
	maxResponseSize = 1 << 20
	maxConnections  = 16
	maxPlaceCount   = 5
)

// Service is safe for concurrent use.
type Service struct {
	tileURL, geocoderURL string
	httpClient           *http.Client
}

// New takes an XYZ template and the URL of a Nominatim search. Either may be empty.
func New(tileURL, geocoderURL string) *Service {
	transport := &http.Transport{
		Proxy: envproxy.FindProxy, MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: time.Minute,
	}
	return &Service{tileURL, geocoderURL, &http.Client{Transport: transport, Timeout: requestTimeout}}
}

// FetchTile returns the image of one tile.
func (s *Service) FetchTile(ctx context.Context, zoom, x, y int64) ([]byte, error) {
	replacer := strings.NewReplacer("{z}", fmt.Sprint(zoom), "{x}", fmt.Sprint(x), "{y}", fmt.Sprint(y))
	return s.fetchBody(ctx, "map.tile_url", replacer.Replace(s.tileURL), nil)
}

// SearchPlaces returns the best matches for an address.
func (s *Service) SearchPlaces(ctx context.Context, address string) ([]client.Place, error) {
	query := map[string]string{"q": address, "format": "json", "limit": strconv.Itoa(maxPlaceCount)}
	body, err := s.fetchBody(ctx, "map.geocoder_url", s.geocoderURL, query)
	if err != nil {
		return nil, err
	}
	var matches []struct {
		Name      string      `json:"display_name"`
		Latitude  json.Number `json:"lat"`
		Longitude json.Number `json:"lon"`
	}
	err = json.Unmarshal(body, &matches)
	places := []client.Place{}
	for _, match := range matches[:min(len(matches), maxPlaceCount)] {
		latitude, latitudeErr := match.Latitude.Float64()
		longitude, longitudeErr := match.Longitude.Float64()
		err = errors.Join(err, latitudeErr, longitudeErr)
		places = append(places, client.Place{Name: match.Name, Latitude: latitude, Longitude: longitude})
	}
	if err != nil {
		return nil, apierror.Errorf(apierror.Unavailable,
			"the server of map.geocoder_url did not answer with Nominatim search results; the URL usually ends in /search")
	}
	return places, nil
}

// fetchBody names the setting in its errors and never the URL, which may hold a key.
func (s *Service) fetchBody(ctx context.Context, setting, location string, parameters map[string]string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if location == "" || err != nil {
		return nil, apierror.Errorf(apierror.NotFound, "%s is not set on this node", setting)
	}
	for name, value := range parameters {
		query := request.URL.Query()
		query.Set(name, value)
		request.URL.RawQuery = query.Encode()
	}
	request.Header.Set("User-Agent", "fieldcam")
	response, err := s.httpClient.Do(request)
	if failure, isFailure := errors.AsType[*url.Error](err); isFailure {
		return nil, apierror.Errorf(apierror.Unavailable, "the server of %s did not answer: %v", setting, failure.Err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		code := apierror.Unavailable
		if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusNoContent {
			code = apierror.NotFound
		}
		return nil, apierror.Errorf(code, "the server of %s answered with HTTP status %d", setting, response.StatusCode)
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseSize))
	if err != nil {
		return nil, apierror.Errorf(apierror.Unavailable, "read up to %d bytes from the server of %s: %v", maxResponseSize, setting, err)
	}
	return body, nil
}
