package demo

import (
	"example.com/fieldcam/internal/agent/speech"
	"example.com/fieldcam/internal/media"
)

// silentLoudspeaker lets an emulated unit accept and record talk-back, which its replay then plays.
type silentLoudspeaker struct{}

func (silentLoudspeaker) Prepare() (isOpening bool, err error)  { return false, nil }
func (silentLoudspeaker) FindOtherSpeaker(media.Instant) string { return "" }
func (silentLoudspeaker) Play(speech.Packet) bool               { return true }
