# The build context is the unpacked distribution. See docs/operating/kubernetes.md.
FROM eclipse-temurin:25-jre

# The chart reads the zone of its node with curl and jq.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends curl jq \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --no-create-home seglog \
    && install --directory --owner seglog --group seglog /var/lib/seglog

COPY bin /opt/seglog/bin
COPY lib /opt/seglog/lib
COPY LICENSE /opt/seglog/

ENV PATH=/opt/seglog/bin:$PATH HOME=/tmp
USER 10001:10001
VOLUME /var/lib/seglog
EXPOSE 9092 9093 9093/udp 9094
ENTRYPOINT ["seglog"]
CMD ["--help"]
