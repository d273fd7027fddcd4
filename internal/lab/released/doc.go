// Package released has data that each release wrote, and tests that this one opens it whole.
package released
