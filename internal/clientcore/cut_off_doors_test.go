package clientcore

import (
	"fmt"
	"strings"
	"testing"
)

func TestAWaiterLeavesEveryDoorThatIsCutOffFromItsShard(t *testing.T) {
	const doors = 4
	script := "client servers=s1,s2 only_these\ncall a await\n"
	for i := range doors {
		script += fmt.Sprintf("opened s%d\nidle 3500\ncall p%[2]d pay\nanswer p%[2]d\nanswer a unknown=unavailable\nidle 500\n", 1+i%2, i)
	}
	if left := strings.Count(runScript(script), " close "); left != doors {
		t.Errorf("it left %d of %d such doors", left, doors)
	}
}
