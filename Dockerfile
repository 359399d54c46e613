FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY . .
ARG VERSION=development
RUN make install DESTDIR=/out VERSION="$VERSION"

# The program needs no library. The shell is for the command that unseals a party's secret.
FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/ /
USER 65532:65532
EXPOSE 7400/tcp 7400/udp 7402/tcp 8443/tcp
ENTRYPOINT ["oncesig"]
