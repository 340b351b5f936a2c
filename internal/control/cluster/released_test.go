package cluster

import (
	"encoding/json"
	"testing"
)

func TestACallAboutReportsIsReadWhicheverReleaseSentIt(t *testing.T) {
	for _, body := range []string{
		`{"to":"n1","room":"maths","from":"n4","started":"2027-01-04T09:00:00.123456789Z"}`,
		`{"to":"n1","room":"maths","from":"2027-01-04T09:00:00Z"}`,
	} {
		var asked keeperRequest
		if err := json.Unmarshal([]byte(body), &asked); err != nil || asked.Room != "maths" {
			t.Errorf("%s gave %+v, %v", body, asked, err)
		}
	}
}
