package io.seglog.replication.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.replication.testing.TestCluster;
import io.seglog.runtime.Environment;
import org.junit.jupiter.api.Test;

class SegmentLocatorTest {
  @Test
  void cachedSegmentServesNoOffsetBelowStartOffsetOfItsListing() {
    var cluster = new TestCluster(1);
    RangeId rangeId = cluster.createRange();
    Environment environment = cluster.getBroker(0).getContext().environment();
    SegmentInfo segment = SegmentInfo.newBuilder().setEpoch(1).setEndOffset(100).build();
    var page =
        SegmentPage.newBuilder().addSegments(segment).setStartOffset(30).setSealedEndOffset(100);
    Result<OperationResult> listing =
        Result.ofValue(OperationResult.newBuilder().setSegmentPage(page).build());
    var locator =
        new SegmentLocator(
            environment,
            (_, _, callback) -> environment.eventLoop().execute(() -> callback.accept(listing)));

    Result<SegmentInfo> found =
        cluster.getSimulator().awaitResult(done -> locator.findSegment(rangeId, 50, done));

    assertThat(found.getValue()).isEqualTo(segment);
    assertThat(locator.findCachedSegment(rangeId, 30, /* abortEndOffset= */ 0)).isEqualTo(segment);
    assertThat(locator.findCachedSegment(rangeId, 29, /* abortEndOffset= */ 0)).isNull();
  }
}
