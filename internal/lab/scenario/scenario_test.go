package scenario

import "testing"

func TestEveryBuiltinScenarioLoadsByName(t *testing.T) {
	if len(Builtins()) < 8 {
		t.Fatalf("built-in scenarios: %v", Builtins())
	}
	for _, name := range Builtins() {
		if s, err := Load(name); err != nil || s.Name != name {
			t.Errorf("%s: %v", name, err)
		}
	}
}
