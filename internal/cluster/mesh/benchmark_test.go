package mesh_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/cluster/mesh/meshtest"
)

func readCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkSendFrames reports the CPU time of both nodes.
func BenchmarkSendFrames(b *testing.B) {
	const framesPerTick = 200
	header, payload := make([]byte, 60), make([]byte, 6250)
	meshes, received := meshtest.New(b, 2).Meshes, make(chan []byte, 1)
	frameCount := 0
	meshes[1].Handle(mesh.KindFanout, func(_ mesh.Member, message []byte) {
		if frameCount++; frameCount%framesPerTick == 0 {
			received <- message
		}
	})
	start := readCPUNanoseconds(b)
	for b.Loop() {
		for range framesPerTick {
			if !meshes[0].Send(2, mesh.KindFanout, header, payload) {
				b.Fatal("the mesh refused a frame")
			}
		}
		<-received
	}
	b.ReportMetric(float64(readCPUNanoseconds(b)-start)/float64(frameCount), "cpu-ns/frame")
}
