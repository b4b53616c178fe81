// Package core is the camera agent as a state machine: it joins the spool, the handshake and the
// bonded sender. The agent process, the simulator and the deterministic simulation all drive it.
//
// It opens no socket, reads no clock and starts no goroutine. One goroutine at a time may use a
// Core. After each call that passes it an event, and when Deadline is reached, the driver calls
// NextDatagram until it returns false.
package core
