// Package estimate derives a link's capacity, delay, cross traffic, policer, queue depth, MTU and
// reordering from the outcomes and arrival times of packets. It makes no scheduling decision.
// Its types belong to the goroutine of their sender. It imports media, wire, codec and fifo.
package estimate
