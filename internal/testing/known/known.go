// Package known marks the tests of open bugs as expected to fail. Such a test
// runs its whole case, and passes what it saw to Bug. It fails in the
// usual way only if it could not run the case. docs/guarantees.md#known-issues lists
// each bug by the name that is given here.
package known

// Test is the part of testing.TB that this package uses.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Bug expects a fault, which is nil if the product held. It then fails the test,
// so that a mended bug cannot stay on the list.
func Bug(t Test, name string, fault error) {
	t.Helper()
	if fault == nil {
		t.Errorf("the known bug %s did not show: if it is mended, make this an ordinary test and take it off docs/guarantees.md#known-issues", name)
		return
	}
	t.Logf("expected failure, %s: %v", name, fault)
}
