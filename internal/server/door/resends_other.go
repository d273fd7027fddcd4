//go:build !linux

package door

func (s *metered) boundResends() {}
