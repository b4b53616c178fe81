package api

import (
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
)

const (
	noFrameAncestors = "frame-ancestors 'none'"
	basePolicy       = "default-src 'self'; img-src 'self' data: blob:; object-src 'none'; base-uri 'none'; " +
		"form-action 'self'; " + noFrameAncestors + "; connect-src 'self'"
)

// applyBrowserPolicy lets a page of any node or of a listed origin call this node, and refuses every other
// origin. Credentials are never cookies, so a request forged by another site carries none.
func (s *Server) applyBrowserPolicy(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		header.Set("Content-Security-Policy", basePolicy)
		if origin := r.Header.Get("Origin"); origin != "" {
			if !s.isClusterOrigin(origin, r) && !s.isListedOrigin(origin) {
				s.refuseRequest(w, apierror.Errorf(apierror.Forbidden,
					`origin %q is neither the api.public_url of a node nor listed; an administrator can run "fieldcam origin add"`, origin))
				return
			}
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", "*")
			if r.Method == http.MethodOptions {
				header.Set("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
				header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
				header.Set("Access-Control-Max-Age", "7200")
				w.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) isClusterOrigin(origin string, r *http.Request) bool {
	origin = normalizeOrigin(origin)
	return origin == normalizeOrigin(getBaseURL(r)) ||
		slices.ContainsFunc(s.Nodes.List(), func(node control.NodeInfo) bool { return origin == normalizeOrigin(node.APIURL) })
}

func normalizeOrigin(origin string) string {
	origin = strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(origin), "/"), ":443")
	return strings.Replace(origin, "://localhost:", "://127.0.0.1:", 1)
}

func getBaseURL(r *http.Request) string {
	if r.TLS == nil {
		return "http://" + r.Host
	}
	return "https://" + r.Host
}

// serveConsole serves the console's files, which hold no data and include the sign-in form.
func (s *Server) serveConsole(w http.ResponseWriter, r *http.Request) {
	if page, secret, isEncoded := strings.Cut(r.URL.Path, "#"); isEncoded && page == "/"+sharePageDirectory+"/" { // Some mail programs send %23.
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Location", (&url.URL{Path: page, Fragment: secret}).String())
		w.WriteHeader(http.StatusSeeOther)
		return
	}
	name := path.Join(".", r.URL.Path)
	info, err := fs.Stat(s.Console, name)
	if err == nil && info.IsDir() {
		_, err = fs.Stat(s.Console, path.Join(name, "index.html"))
	}
	if err != nil || (r.Method != http.MethodGet && r.Method != http.MethodHead) {
		s.refuseRequest(w, apierror.Errorf(apierror.NotFound, "there is no route %s %s", r.Method, r.URL.Path))
		return
	}
	policy := basePolicy
	// Only the guests' page can be framed. It holds no account's session, and has no control that changes anything.
	if origins := s.listOriginNames(); name == sharePageDirectory && len(origins) > 0 {
		policy = strings.Replace(policy, noFrameAncestors, "frame-ancestors "+strings.Join(origins, " "), 1)
	}
	w.Header().Set("Content-Security-Policy", formatConsolePolicy(policy, s.Nodes.List()))
	http.FileServerFS(s.Console).ServeHTTP(w, r)
}
