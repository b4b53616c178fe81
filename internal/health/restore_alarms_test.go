package health

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"example.com/fieldcam/internal/auth"
)

func TestQuarantineAlarmAdvisesAPromotionOnlyWithoutASecondCluster(t *testing.T) {
	for splitNode, expected := range map[string]string{"": "cluster promote", "node2": "stop one of the two"} {
		var alarms alarmList
		monitor := &Monitor{config: Config{IsQuarantined: func() bool { return true }, GetSplitNode: func() string { return splitNode }}}
		monitor.addRestoreSteps(&alarms, auth.RoleViewer)
		assert.Contains(t, alarms[len(alarms)-1].Message, expected)
	}
}
