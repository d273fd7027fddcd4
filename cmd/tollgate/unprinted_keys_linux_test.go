package main

import "testing"

func TestACertificateOrRequestThatCannotBePrintedIsAFailure(t *testing.T) {
	t.Parallel()
	newShell(t).play(`
$ tollgate init --shards 1 >/dev/null 2>&1
$ for command in 'authority list --pem' 'authority list' 'authority request' 'request till'; do tollgate $command >/dev/full; echo $?; done
tollgate: ... no space left on device
1
tollgate: ... no space left on device
1
tollgate: ... no space left on device
1
tollgate: ... no space left on device
1
`)
}
