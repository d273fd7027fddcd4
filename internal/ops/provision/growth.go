package provision

// Grow lists unborn shards, up to a count.
func (f *Folder) Grow(shards int) error {
	next, err := f.Config.Grown(shards)
	if err == nil {
		f.Config = next
	}
	return f.publishAfter(err)
}

// NoteBirths records that every listed shard has been born.
func (f *Folder) NoteBirths() error {
	f.Config.Unborn = 0
	return f.Publish()
}
