// Package controller keeps watched video live when a shared resource is short: a cell, a carrier's link, a
// site's link, the link between two sites, or the ports or CPUs of nodes. It limits the upload rate of the other cameras in the same scope,
// and then moves the least watched feeds to their low rate.
//
// Controller is a state machine: it does no I/O, starts no goroutine, takes the time as a parameter and is
// not safe for concurrent use. Every node runs one on the reports of its subcluster and the totals of the
// others, and applies the limits of
// the cameras that it owns. All state is soft, and limits expire in the sender.
//
// The package imports media, wire and bond. docs/shortage.md describes the mechanism.
package controller
