// Package fanout carries live frames from a camera's members to viewers on any node. It owns one
// shared frame cache per camera and series, one upstream subscription per camera and node, one cursor
// per viewer and camera, each viewer's choice of video rate, and the policy for slow viewers.
//
// It imports media, mesh and prefetch, and knows no viewer transport. Publishers and mesh readers append to
// the caches, Viewers read them, and Hub.Run renews and expires subscriptions.
// Nothing is queued per viewer, so a slow viewer costs no memory and delays no other.
package fanout
