package client

// StopTimers leaves a lease as a process finds it that has just been thawed.
func (l *Lease) StopTimers() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopTimers()
}
