# Sessions that survive the loss of a node

## Problem

Without a load balancer, each node is its own browser origin. When the node that served the console dies, the page must go
on with another node's WebSocket and API, with no new sign-in and possibly with no quorum. Disabling a user must still end
that user's feeds.

## Prior systems

The Kubernetes API server (`authentication/request/websocket/protocol.go`, read in excerpt) takes a bearer token from a
WebSocket subprotocol, because a browser cannot set headers on a WebSocket. fieldcam does the same.

## Options

These were compared by their properties. Only the last was built.

| option | outcome |
| --- | --- |
| A session cookie | It reaches other nodes only if all share a parent domain, which addresses do not. It also needs a separate CSRF defense. |
| A cookie that is exchanged for an in-memory token | It keeps the long-lived secret from scripts, but has two credentials, and downloads from another node still fail. |
| A random token stored in etcd | Sign-in would need a quorum. |
| A signed token that carries the role | A disabled or demoted user would keep access until it expires. |
| A signed token that names an account generation | Sign-in writes nothing. Each request reads the role from the cached account, and replacing the generation ends all sessions. |

The cost is that the console's scripts can read the token. The content security policy and a lint rule against markup
sinks guard that. Downloads, which cannot carry a header, use a ticket for one resource and one minute.

## Details that mattered

- A token that one node has just issued can be unknown on the next. A node therefore catches up with the control state
  before it refuses a credential, and concurrent refusals share one read.
- Only failed sign-ins are limited, since a shift change brings hundreds of correct ones from one address. The limit is
  checked again after the wait for the password hash; otherwise all queued guesses would pass the first check together.
- Merging the groups of all matching OIDC entries would make a supervisor of one group, who views all groups, a supervisor
  of all. Only the entries of the highest role count.
- The first administrator was first planned as a token derived from the cluster's signing key. It could not have been
  revoked, so `cluster init` seeds an ordinary user and token instead.

## A user whom the provider removes

The provider was asked only at sign-in, so such a session lasted up to 16 h. Only the last option was built, and tested against a mock provider.

| option | outcome |
| --- | --- |
| Sessions of 15 minutes, renewed by a redirect or a hidden frame | An unreachable provider signs everyone out, and a redirect reloads the wall. |
| Back-channel logout | The provider must support it and reach the nodes. It says nothing of a changed group. |
| The refresh token inside the session token | Each node would use it, and a provider that rotates tokens accepts each once. |
| One refresh token per user in etcd, which the leader uses | Chosen. Only error codes about the user end sessions, so an expired client secret does not empty the dispatch room. |

A leader that dies between a refresh and its commit loses a rotated token, and so does a restore. That user signs in again.
