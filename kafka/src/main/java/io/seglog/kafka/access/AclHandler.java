package io.seglog.kafka.access;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.access.AccessApis.Outcome;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessRule;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;

/** DescribeAcls, CreateAcls and DeleteAcls. */
record AclHandler(AccessApis access) {
  private static final int MAX_VERSION = 3;

  /** Bounds the time for which one DeleteAcls occupies its loop. */
  private static final long MAX_COMPARISON_COUNT = 5_000_000;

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
    access.readDocuments(
        call,
        getDocumentName(filter),
        documents ->
            call.sendResponse(
                new DescribeAclsResponseData()
                    .setErrorMessage(null)
                    .setResources(
                        DescribeAclsResponse.aclsResources(
                            findMatches(documents, filter).stream()
                                .map(Match::binding)
                                .toList()))));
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
    access.readDocuments(
        call,
        "",
        documents -> {
          Map<String, List<AccessDocument>> documentsByName =
              documents.stream().collect(Collectors.groupingBy(AccessDocument::getName));
          var matchesByFilter = new ArrayList<List<Match>>();
          long comparisonCount = 0;
          for (AclBindingFilter filter : call.getRequest().filters()) {
            String name = getDocumentName(filter);
            List<AccessDocument> candidates =
                name.isEmpty() ? documents : documentsByName.getOrDefault(name, List.of());
            comparisonCount += candidates.stream().mapToLong(AccessDocument::getRulesCount).sum();
            if (comparisonCount > MAX_COMPARISON_COUNT) {
              call.sendError(
                  new InvalidRequestException(
                      "the filters need over %d comparisons; name their principals, or send fewer"
                          .formatted(MAX_COMPARISON_COUNT)));
              return;
            }
            matchesByFilter.add(findMatches(candidates, filter));
          }
          deleteMatches(call, matchesByFilter);
        });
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

  private static List<Match> findMatches(List<AccessDocument> documents, AclBindingFilter filter) {
    return documents.stream()
        .flatMap(document ->
            document.getRulesList().stream()
                .map(rule ->
                    new Match(
                        document.getName(), rule, AclBindings.toBinding(document.getName(), rule))))
        .filter(match -> filter.matches(match.binding))
        .distinct()
        .toList();
  }
}
