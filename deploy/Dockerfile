# From the root of a checkout: docker build -f deploy/Dockerfile -t brightrelay .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags '-s -w' -o /out/brightrelay ./cmd/brightrelay \
 && mkdir -m 700 /out/data && mkdir -m 1777 /out/tmp && chown 65532:65532 /out/data

# With --target recorder: the same program, and the ffmpeg that links and exports need.
FROM debian:bookworm-slim AS recorder
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -r /var/lib/apt/lists
COPY --from=build /out/ /
USER 65532:65532
ENV BRIGHTRELAY_SPOOL=/data/spool
VOLUME /data
ENTRYPOINT ["/brightrelay"]
CMD ["record"]

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/ /
USER 65532:65532
ENV BRIGHTRELAY_DATA_DIR=/data
VOLUME /data
ENTRYPOINT ["/brightrelay"]
CMD ["serve"]
