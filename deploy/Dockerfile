# UNTESTED: this image has never been built or run.
#
#   docker build -f deploy/Dockerfile -t tollgate .
#   docker run --network host --ulimit nofile=262144 --stop-timeout 20 \
#     -v /etc/tollgate/4:/bundle:ro -v /etc/tollgate/4/learnt:/bundle/learnt \
#     -v /var/lib/tollgate:/var/lib/tollgate -v /dev/shm:/dev/shm tollgate
#
# For a new cluster, first run it once with `format --bundle /bundle` at the end.
# User 65532 must be able to read the bundle, and write the data folder and
# the bundle's folder `learnt`, which you must make.
# Share the host's /dev/shm: without its sync marker, every restart counts as a
# reboot, and the replica waits for all the others of its shard.

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -tags release -trimpath -o /tollgate ./cmd/tollgate

FROM scratch
# An archive in a bucket needs the public roots.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tollgate /tollgate
USER 65532:65532
ENTRYPOINT ["/tollgate"]
CMD ["server", "--bundle", "/bundle"]
