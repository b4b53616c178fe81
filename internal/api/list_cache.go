package api

import (
	"bytes"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	listCacheLifetime = time.Second
	maxListCacheSize  = 8 << 20
)

// listCache shares one compressed, unfiltered camera list among all consoles with the same camera
// groups, which poll it. The zero value is empty.
type listCache struct {
	// mutex is held while a list is built, so concurrent requests build it once.
	mutex     sync.Mutex
	bodies    map[string][]byte
	size      int
	expiresAt time.Time
}

// serveCachedJSON is serveJSON, with requests that have no query served from cache.
func serveCachedJSON[Response any](cache *listCache, handle func(*call) (Response, error), parameters ...string) endpoint {
	result := serveJSON(handle, parameters...)
	handleUncached := result.handle
	result.handle = func(c *call) error {
		if len(c.query.values) > 0 || !strings.Contains(c.request.Header.Get("Accept-Encoding"), "gzip") {
			return handleUncached(c)
		}
		body, err := cache.getBody(strings.Join(c.principal.Groups, "\n"), func() (any, error) { return handle(c) })
		if err != nil {
			return err
		}
		c.response.Header().Set("Content-Encoding", "gzip")
		_, err = c.response.Write(body)
		return err
	}
	return result
}

func (l *listCache) getBody(key string, buildList func() (any, error)) ([]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := time.Now(); now.After(l.expiresAt) || l.size > maxListCacheSize {
		l.bodies, l.size, l.expiresAt = map[string][]byte{}, 0, now.Add(listCacheLifetime)
	}
	if body, isCached := l.bodies[key]; isCached {
		return body, nil
	}
	list, err := buildList()
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	if err := json.NewEncoder(compressor).Encode(list); err != nil {
		return nil, err
	}
	if err := compressor.Close(); err != nil {
		return nil, err
	}
	l.bodies[key] = body.Bytes()
	l.size += body.Cap()
	return body.Bytes(), nil
}

// expireBodies makes the next request see a change that this node has made.
func (l *listCache) expireBodies() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expiresAt = time.Time{}
}
