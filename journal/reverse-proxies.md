# Reverse proxies with their defaults

Behind nginx no alert arrived, and five typos at one desk locked an account for all. We ran the console's requests through
nginx 1.22 and HAProxy 2.6, to find the others of this kind.

| default | effect | fix |
| --- | --- | --- |
| nginx buffers responses. | No line of a stream arrives. | Every stream route sends `X-Accel-Buffering: no`. |
| The proxy is the TCP peer. | All clients share one limit, and the audit log has the proxy's address. | `api.trusted_proxies`. |
| nginx replaces `Host` with the upstream's name. | Single sign-on sent the provider a callback to that name. | The callback uses the origin of the page that started it, if that is one of the cluster's. |
| nginx refuses response headers over 4 KiB. | The console's policy header listed every node twice, also when all had one URL. That passes 4 KiB at about 50 nodes, by calculation. | Equal URLs are listed once. A list that is still too long names parent domains. |
| nginx refuses bodies over 1 MB. | A large import fails. | None in the node. The documented configuration lifts the limit. |

Trusting loopback by default would have been convenient, but a TCP-level forwarder on the same host passes a client's own
header through. Only `api.plain_http`, which exists for a proxy on the same host, trusts it without a setting.
