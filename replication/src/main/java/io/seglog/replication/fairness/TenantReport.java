package io.seglog.replication.fairness;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import java.util.List;

/** What the busiest tenants of one loop have appended in one period, the busiest first. */
public record TenantReport(List<TenantCost> costs) {
  static final int MAX_TENANT_COUNT = 16;

  private static final int TENANT_BYTES = 2 * Integer.BYTES;

  /** {@code tenantKey} is the hash code of the tenant's name. */
  public record TenantCost(int tenantKey, int cost) {}

  public static TenantReport readFrom(ByteBuf payload, int tenantCount) {
    if (tenantCount < 0 || tenantCount > MAX_TENANT_COUNT) {
      throw new MalformedDataException(
          "tenantCount=%d is not between 0 and %d".formatted(tenantCount, MAX_TENANT_COUNT));
    }
    Frames.requireReadable(payload, tenantCount * TENANT_BYTES, "tenant report");
    var costs = new TenantCost[tenantCount];
    for (int index = 0; index < tenantCount; index++) {
      costs[index] = new TenantCost(payload.readInt(), payload.readInt());
    }
    return new TenantReport(List.of(costs));
  }

  public int getSizeBytes() {
    return costs.size() * TENANT_BYTES;
  }

  public void writeTo(ByteBuf frame) {
    costs.forEach(entry -> frame.writeInt(entry.tenantKey()).writeInt(entry.cost()));
  }
}
