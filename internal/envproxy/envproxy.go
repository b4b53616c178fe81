// Package envproxy applies HTTPS_PROXY, HTTP_PROXY and NO_PROXY to outside services, and never to other nodes.
//
// etcd's peer transport calls http.ProxyFromEnvironment and has no setting against it. Importing this package therefore
// makes that function choose no proxy in the whole process. A transport to an outside service sets FindProxy instead,
// as http.DefaultTransport then does.
package envproxy

import (
	"net/http"
	"net/url"
	"os"

	"golang.org/x/net/http/httpproxy"
)

// FindProxy is a value for http.Transport.Proxy.
func FindProxy(request *http.Request) (*url.URL, error) {
	return httpproxy.FromEnvironment().ProxyFunc()(request.URL)
}

// http.ProxyFromEnvironment reads the environment only in its first call.
func init() {
	const variable = "NO_PROXY"
	value, isSet := os.LookupEnv(variable)
	_ = os.Setenv(variable, "*") // The name is valid, so neither this call nor those below can fail.
	_, _ = http.ProxyFromEnvironment(&http.Request{URL: &url.URL{}})
	if isSet {
		_ = os.Setenv(variable, value)
	} else {
		_ = os.Unsetenv(variable)
	}
	http.DefaultTransport.(*http.Transport).Proxy = FindProxy
}
