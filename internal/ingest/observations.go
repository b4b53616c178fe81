package ingest

import (
	"example.com/fieldcam/internal/ingest/shard"
	"example.com/fieldcam/internal/shortage/controller"
)

// TakeObservations appends the result of every shard's TakeObservations.
func (s *Service) TakeObservations(cameras []controller.Camera) []controller.Camera {
	s.readShards(func(sh *shard.Shard) { cameras = sh.TakeObservations(cameras) })
	return cameras
}
