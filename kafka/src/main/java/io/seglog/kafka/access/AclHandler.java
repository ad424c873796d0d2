package io.seglog.kafka.access;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.access.AccessApis.Outcome;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessRule;
import io.seglog.runtime.loop.SlicedIteration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsResponseData.AclDescription;
import org.apache.kafka.common.message.DescribeAclsResponseData.DescribeAclsResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.resource.ResourcePattern;
import org.jspecify.annotations.Nullable;

/** DescribeAcls, CreateAcls and DeleteAcls. */
record AclHandler(AccessApis access) {
  private static final int MAX_VERSION = 3;

  /** Bounds the CPU time of one request. */
  private static final long MAX_COMPARISON_COUNT = 5_000_000;

  private static final int HEAP_BYTES_PER_MATCH = 300;

  private record Match(String principal, AccessRule rule, AclBinding binding) {}

  void registerApis(ApiRegistry registry) {
    registerApi(registry, ApiKeys.DESCRIBE_ACLS, DescribeAclsRequest.class, this::describeAcls);
    registerApi(registry, ApiKeys.CREATE_ACLS, CreateAclsRequest.class, this::createAcls);
    registerApi(registry, ApiKeys.DELETE_ACLS, DeleteAclsRequest.class, this::deleteAcls);
  }

  private <R extends AbstractRequest> void registerApi(
      ApiRegistry registry, ApiKeys key, Class<R> requestClass, Consumer<KafkaCall<R>> handler) {
    registry.registerApi(
        key,
        MAX_VERSION,
        requestClass,
        access.context().broker().security() != null
            ? handler
            : call ->
                call.sendError(
                    new SecurityDisabledException("ACLs have no effect without security.dir")));
  }

  private void describeAcls(KafkaCall<DescribeAclsRequest> call) {
    AclBindingFilter filter = call.getRequest().filter();
    var resourcesByPattern = new LinkedHashMap<ResourcePattern, DescribeAclsResource>();
    access.readDocuments(
        call,
        getDocumentName(filter),
        documents ->
            visitMatches(
                call,
                List.of(filter),
                documents,
                (_, match) -> addDescription(resourcesByPattern, match.binding),
                () ->
                    call.sendResponse(
                        new DescribeAclsResponseData()
                            .setErrorMessage(null)
                            .setResources(List.copyOf(resourcesByPattern.values())))));
  }

  private static void addDescription(
      Map<ResourcePattern, DescribeAclsResource> resourcesByPattern, AclBinding binding) {
    AccessControlEntry entry = binding.entry();
    resourcesByPattern
        .computeIfAbsent(
            binding.pattern(),
            pattern ->
                new DescribeAclsResource()
                    .setResourceType(pattern.resourceType().code())
                    .setResourceName(pattern.name())
                    .setPatternType(pattern.patternType().code()))
        .acls()
        .add(
            new AclDescription()
                .setPrincipal(entry.principal())
                .setHost(entry.host())
                .setOperation(entry.operation().code())
                .setPermissionType(entry.permissionType().code()));
  }

  private void createAcls(KafkaCall<CreateAclsRequest> call) {
    access.applyChanges(
        call,
        call.getRequest().aclCreations(),
        creation ->
            AccessChange.newBuilder()
                .setName(AclBindings.parsePrincipal(creation.principal()))
                .addAddedRules(AclBindings.toRule(creation))
                .build(),
        /* validateOnly= */ false,
        outcomes ->
            call.sendResponse(
                new CreateAclsResponseData()
                    .setResults(
                        outcomes.stream()
                            .map(outcome ->
                                new AclCreationResult()
                                    .setErrorCode(outcome.getErrorCode())
                                    .setErrorMessage(outcome.getMessage()))
                            .toList())));
  }

  private void deleteAcls(KafkaCall<DeleteAclsRequest> call) {
    List<AclBindingFilter> filters = call.getRequest().filters();
    List<List<Match>> matchesByFilter =
        filters.stream().<List<Match>>map(_ -> new ArrayList<>()).toList();
    access.readDocuments(
        call,
        filters.size() == 1 ? getDocumentName(filters.getFirst()) : "",
        documents ->
            visitMatches(
                call,
                filters,
                documents,
                (filterIndex, match) -> matchesByFilter.get(filterIndex).add(match),
                () -> deleteMatches(call, matchesByFilter)));
  }

  private void deleteMatches(KafkaCall<DeleteAclsRequest> call, List<List<Match>> matchesByFilter) {
    List<Match> matches = matchesByFilter.stream().flatMap(List::stream).distinct().toList();
    access.applyChanges(
        call,
        matches,
        match ->
            AccessChange.newBuilder().setName(match.principal).addRemovedRules(match.rule).build(),
        /* validateOnly= */ false,
        outcomes -> {
          var outcomesByMatch = new LinkedHashMap<Match, Outcome>();
          Iterator<Match> remaining = matches.iterator();
          outcomes.forEach(outcome -> outcomesByMatch.put(remaining.next(), outcome));
          var response = new DeleteAclsResponseData();
          for (List<Match> filterMatches : matchesByFilter) {
            var result = new DeleteAclsFilterResult().setErrorMessage(null);
            for (Match match : filterMatches) {
              result
                  .matchingAcls()
                  .add(
                      DeleteAclsResponse.matchingAcl(
                          match.binding, requireNonNull(outcomesByMatch.get(match)).error()));
            }
            response.filterResults().add(result);
          }
          call.sendResponse(response);
        });
  }

  /** Returns the only principal that {@code filter} can match, or an empty string. */
  private static String getDocumentName(AclBindingFilter filter) {
    String principal = filter.entryFilter().principal();
    return principal != null && principal.startsWith(AclBindings.USER_PREFIX)
        ? AclBindings.parsePrincipal(principal)
        : "";
  }

  /**
   * Passes each filter's index and distinct matches to {@code visitor}, over many tasks of the
   * loop. Then runs {@code callback}, unless it has failed {@code call}.
   */
  private void visitMatches(
      KafkaCall<?> call,
      List<AclBindingFilter> filters,
      List<AccessDocument> documents,
      BiConsumer<Integer, Match> visitor,
      Runnable callback) {
    Map<String, List<AccessDocument>> documentsByName =
        documents.stream()
            .filter(document -> document.getRulesCount() > 0)
            .collect(
                Collectors.groupingBy(
                    AccessDocument::getName, LinkedHashMap::new, Collectors.toList()));
    new MatchSearch(call, filters, documentsByName, visitor, callback).startSearch();
  }

  private final class MatchSearch {
    private final KafkaCall<?> call;
    private final List<AclBindingFilter> filters;
    private final Map<String, List<AccessDocument>> documentsByName;
    private final BiConsumer<Integer, Match> visitor;
    private final Runnable callback;
    private @Nullable ApiException refusal;
    private long comparisonCount;

    MatchSearch(
        KafkaCall<?> call,
        List<AclBindingFilter> filters,
        Map<String, List<AccessDocument>> documentsByName,
        BiConsumer<Integer, Match> visitor,
        Runnable callback) {
      this.call = call;
      this.filters = filters;
      this.documentsByName = documentsByName;
      this.visitor = visitor;
      this.callback = callback;
    }

    void startSearch() {
      SlicedIteration.visitItems(
          access.context().getEventLoop(),
          IntStream.range(0, filters.size())
              .boxed()
              .flatMap(index -> listCandidates(index).map(name -> Map.entry(index, name)))
              .takeWhile(_ -> refusal == null)
              .iterator(),
          candidate -> visitPrincipal(candidate.getKey(), candidate.getValue()),
          () -> {
            if (refusal == null) {
              callback.run();
            } else {
              call.sendError(refusal);
            }
          });
    }

    private Stream<String> listCandidates(int filterIndex) {
      String name = getDocumentName(filters.get(filterIndex));
      return name.isEmpty() ? documentsByName.keySet().stream() : Stream.of(name);
    }

    /** Returns one more than the number of compared rules. */
    private int visitPrincipal(int filterIndex, String name) {
      if (refusal != null) {
        return 0;
      }
      List<AccessRule> rules =
          documentsByName.getOrDefault(name, List.of()).stream()
              .flatMap(document -> document.getRulesList().stream())
              .distinct()
              .toList();
      List<Match> matches =
          rules.stream()
              .map(rule -> new Match(name, rule, AclBindings.toBinding(name, rule)))
              .filter(match -> filters.get(filterIndex).matches(match.binding))
              .toList();
      comparisonCount += rules.size();
      if (comparisonCount > MAX_COMPARISON_COUNT) {
        refusal =
            new InvalidRequestException(
                "the filters need over %d comparisons; name their principals, or send fewer"
                    .formatted(MAX_COMPARISON_COUNT));
      } else if (!matches.isEmpty()
          && !call.getReservation().tryGrow((long) HEAP_BYTES_PER_MATCH * matches.size())) {
        refusal =
            new TimeoutException(
                "the matching rules exceed the free request.memory.bytes; filter by principal");
      } else {
        matches.forEach(match -> visitor.accept(filterIndex, match));
      }
      return rules.size() + 1;
    }
  }
}
