# shellcheck shell=bash
# Starts SeaweedFS on port 8333 with the bucket "tollgate", and writes its keys to $work/keys.
mkdir weed
echo '{"identities":[{"name":"t","actions":["Admin","Read","Write","List"],"credentials":[{"accessKey":"k","secretKey":"s"},{"accessKey":"k2","secretKey":"s2"}]}]}' >weed/id.json
printf '[default]\naws_access_key_id = k\naws_secret_access_key = s\n' >keys
ports=$(p=$((21000 + RANDOM % 1000 * 8)); for s in master volume filer; do echo -$s.port=$((p++)) -$s.port.grpc=$((p++)); done; echo -s3.port=8333 -s3.port.grpc=$p)
(cd weed && exec weed -logtostderr server -dir="$work/weed" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 \
	-volume.max=64 -volume.minFreeSpace=0 -s3 -s3.config=id.json -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock $ports >log 2>&1) &
s3() { curl -sf -m 20 --aws-sigv4 aws:amz:us-east-1:s3 -u k:s -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"; }
for ((taken = 0; taken < 3; )); do
	((SECONDS < 90)) || broken "the store did not start"
	s3 -o /dev/null -X PUT http://127.0.0.1:8333/tollgate
	s3 -o /dev/null -X PUT -H 'content-type: text/plain' --data-binary yes http://127.0.0.1:8333/tollgate/ready && taken=$((taken + 1))
	sleep 0.3
done
