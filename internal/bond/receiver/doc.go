// Package receiver is the owner's end of the bonded transport: reassembly, reorder memory and acks.
//
// Receiver is a state machine over plaintext packets, for one goroutine. Its callback must not call back
// into it. Budget is the only type that goroutines share. The package does not import the sender.
package receiver
