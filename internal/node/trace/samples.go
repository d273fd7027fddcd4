package trace

import "time"

// One payment in sampleEvery is sampled. Its key decides, so its door and its leader agree.
// Beyond maxSamples, none is kept until those have been taken.
const sampleEvery, maxSamples = 32, 1 << 14

// A Sample is the stages that one server saw of a payment.
type Sample struct {
	Key    [16]byte
	Stages [Answer + 1]time.Duration
}

// TakeSamples returns those since the last call. None is kept before the first.
func (r *Recorder) TakeSamples() []Sample {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.samples
	r.samples = make([]Sample, 0, len(taken))
	return taken
}

func (r *Recorder) sample(p *Payment) {
	if r.samples != nil && len(r.samples) < maxSamples && p.ID.Key[15]%sampleEvery == 0 {
		r.samples = append(r.samples, Sample{p.ID.Key, [Answer + 1]time.Duration(p.Stages[:])})
	}
}
