package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wire"
)

func TestRequestToAnAgentWithoutDirectivesCompletesByItsBacklog(t *testing.T) {
	request := wire.FootageRequest{ID: 1, Start: 100, End: 200}
	later := request.End.Add(maxSourceLag + time.Second)
	assert.True(t, isRequestComplete(later, &wire.AgentStatus{Pending: []media.TimeRange{{Start: 200, End: 300}}}, request))
	assert.False(t, isRequestComplete(later, &wire.AgentStatus{Pending: []media.TimeRange{{Start: 199, End: 300}}}, request))
	assert.False(t, isRequestComplete(request.End.Add(time.Second), &wire.AgentStatus{}, request), "the source may still deliver its frames")
	assert.False(t, isRequestComplete(later, &wire.AgentStatus{Upload: &wire.UploadStatus{}}, request), "any other agent must report it")
}
