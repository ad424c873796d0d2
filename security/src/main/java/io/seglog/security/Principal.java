package io.seglog.security;

import com.google.protobuf.Message;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupListing;
import io.seglog.protocol.message.Problem;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.RateLimiter;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.GrantIndex;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.Quota;
import io.seglog.security.policy.ResourceKind;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current grants and quota usage of one name, shared by its connections to this broker. */
public final class Principal {
  private static final long CREATION_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int CONNECTION_RETRY_DELAY_MILLIS = 1000;

  private record Limiters(
      Quota quota,
      @Nullable RateLimiter writes,
      @Nullable RateLimiter reads,
      @Nullable RateLimiter creations) {
    static Limiters fromQuota(Quota quota, Clock clock) {
      return new Limiters(
          quota,
          createLimiter(clock, quota.writeByteRate(), ByteQuota.BURST_NANOS),
          createLimiter(clock, quota.readByteRate(), ByteQuota.BURST_NANOS),
          createLimiter(clock, quota.creationRate(), CREATION_BURST_NANOS));
    }

    private static @Nullable RateLimiter createLimiter(Clock clock, long rate, long burstNanos) {
      return rate == Quota.UNLIMITED ? null : new RateLimiter(clock, (double) rate, burstNanos);
    }
  }

  private final String name;
  private final Clock clock;
  private final SecurityEvents events;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final LongAdder writtenBytes = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private volatile GrantIndex grants;
  private volatile AccessRules rules;
  private volatile Limiters limiters;

  Principal(String name, AccessRules rules, Clock clock, SecurityEvents events) {
    this.name = name;
    this.clock = clock;
    this.events = events;
    this.rules = rules;
    grants = new GrantIndex(rules.getGrants(name));
    limiters = Limiters.fromQuota(rules.getQuota(name), clock);
  }

  /** With an empty {@code resourceName}, returns whether every resource of the kind is allowed. */
  public boolean isAllowed(Permission permission, ResourceKind kind, String resourceName) {
    return grants.isAllowed(permission, kind, resourceName);
  }

  /** Returns null if the access is allowed. Otherwise records the denial and returns it. */
  public @Nullable Failure checkAccess(
      Permission permission, ResourceKind kind, String resourceName) {
    return isAllowed(permission, kind, resourceName)
        ? null
        : denyAccess(permission, kind + " " + Failures.quoteText(resourceName));
  }

  /** As {@link #checkAccess}, for the cluster. */
  public @Nullable Failure checkClusterAccess(Permission permission) {
    return isAllowed(permission, ResourceKind.CLUSTER, "")
        ? null
        : denyAccess(permission, "the cluster");
  }

  /** As {@link #checkAccess}, for {@code describe} or {@code alter} on the users and rules. */
  public @Nullable Failure checkPolicyAccess(Permission permission) {
    Failure denial = checkClusterAccess(permission);
    return denial != null || rules.coversPolicy(name, permission)
        ? denial
        : denyAccess(
            permission == Permission.ALTER ? Permission.ALL : permission,
            "topic *, without which a cluster rule of access.conf does not cover users and rules");
  }

  /** As {@link #checkAccess}, for the usage of all topics whose names start with {@code prefix}. */
  public @Nullable Failure checkUsageAccess(String prefix) {
    Failure denial =
        grants.canDescribeTopics(prefix)
            ? null
            : denyAccess(Permission.DESCRIBE, "topic " + Failures.quoteText(prefix + "*"));
    return denial == null && prefix.isEmpty() ? checkClusterAccess(Permission.DESCRIBE) : denial;
  }

  public String getName() {
    return name;
  }

  /** Returns the size of the append requests since the last call. */
  public long takeWrittenBytes() {
    return writtenBytes.sumThenReset();
  }

  /** Returns the size of the batches that were read since the last call. */
  public long takeReadBytes() {
    return readBytes.sumThenReset();
  }

  /** Starts a connection's use of {@code read.rate}. {@code resumeListener} never runs inline. */
  public ByteQuota openReadQuota(Environment environment, Runnable resumeListener) {
    return openReadQuota(environment, () -> null, resumeListener);
  }

  /** A limiter from {@code override} replaces the principal's own. */
  ByteQuota openReadQuota(
      Environment environment, Supplier<@Nullable RateLimiter> override, Runnable resumeListener) {
    return new ByteQuota(
        environment,
        this,
        () -> selectLimiter(override.get(), limiters.reads),
        readBytes,
        ThrottleMeter.ofPrincipal(environment.metrics(), name, ThrottleMeter.READ_QUOTA),
        resumeListener);
  }

  ByteQuota openWriteQuota(
      Environment environment, Supplier<@Nullable RateLimiter> override, Runnable resumeListener) {
    return new ByteQuota(
        environment,
        this,
        () -> selectLimiter(override.get(), limiters.writes),
        writtenBytes,
        ThrottleMeter.ofPrincipal(environment.metrics(), name, ThrottleMeter.WRITE_QUOTA),
        resumeListener);
  }

  /** Returns another object after each change of the files or of the stored policy. */
  AccessRules getRules() {
    return rules;
  }

  boolean hasLimit(String scope, String quotaKey) {
    return rules.getLimits(scope).containsKey(quotaKey);
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  void recordQuotaDelay() {
    events.quotaDelays.increment();
  }

  /** Removes the groups that this principal may not describe. */
  public GroupListing filterGroups(GroupListing listing) {
    return listing.toBuilder()
        .clearGroups()
        .addAllGroups(
            listing.getGroupsList().stream()
                .filter(
                    group -> isAllowed(Permission.DESCRIBE, ResourceKind.GROUP, group.getGroup()))
                .toList())
        .build();
  }

  /** Removes the topics that this principal may not describe; see {@link TopicNameFilter}. */
  public Message filterTopicNames(Message message) {
    return new TopicNameFilter(name -> isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, name))
        .filterMessage(message);
  }

  /** Keeps the problems of topics that this principal may not describe, but not their names. */
  public ClusterHealth filterHealth(ClusterHealth health) {
    ClusterHealth.Builder filtered = health.toBuilder();
    for (Problem.Builder problem : filtered.getProblemsBuilderList()) {
      String name = problem.getTopicName();
      if (!name.isEmpty() && !isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, name)) {
        problem
            .clearTopicName()
            .setDescription("a range of a topic that you may not describe takes no appends")
            .setRemedy("run seglog cluster status as a principal that may describe all topics");
      }
    }
    return (ClusterHealth) filterTopicNames(filtered.build());
  }

  /** Returns the items whose topic this principal may describe. */
  public <T> List<T> filterTopics(List<T> items, Function<T, String> getTopicName) {
    return items.stream()
        .filter(
            item -> isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, getTopicName.apply(item)))
        .toList();
  }

  @Nullable Failure chargeTopicCreation() {
    Limiters current = limiters;
    long delayNanos = current.creations == null ? 0 : current.creations.tryTakeToken();
    return delayNanos == 0
        ? null
        : refuseOverQuota(
            "create.rate=" + current.quota.creationRate(),
            (int) TimeUnit.NANOSECONDS.toMillis(delayNanos) + 1);
  }

  @Nullable Failure addConnection() {
    long limit = limiters.quota.connectionCount();
    return connectionCount.getAndUpdate(count -> count < limit ? count + 1 : count) < limit
        ? null
        : refuseOverQuota("connections=" + limit, CONNECTION_RETRY_DELAY_MILLIS);
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
  }

  Failure denyAccess(Permission permission, String resource) {
    return events.reportDenial(
        "principal %s lacks the %s permission on %s".formatted(name, permission, resource));
  }

  /** Adopts {@code newRules}, and returns whether they remove an allow rule or add a deny rule. */
  boolean applyRules(AccessRules newRules) {
    var previousGrants = new HashSet<>(grants.getGrants());
    rules = newRules;
    grants = new GrantIndex(rules.getGrants(name));
    Quota quota = rules.getQuota(name);
    if (!quota.equals(limiters.quota)) {
      limiters = Limiters.fromQuota(quota, clock);
    }
    var currentGrants = new HashSet<>(grants.getGrants());
    return previousGrants.stream()
            .anyMatch(grant -> !grant.isDeny() && !currentGrants.contains(grant))
        || currentGrants.stream()
            .anyMatch(grant -> grant.isDeny() && !previousGrants.contains(grant));
  }

  private static @Nullable RateLimiter selectLimiter(
      @Nullable RateLimiter preferred, @Nullable RateLimiter fallback) {
    return preferred != null ? preferred : fallback;
  }

  private Failure refuseOverQuota(String quota, int retryDelayMillis) {
    events.quotaRefusals.increment();
    return Failures.createOverloaded(
        "principal " + name + " has reached its quota " + quota, retryDelayMillis);
  }
}
