package io.seglog.kafka.access;

import io.seglog.kafka.access.AccessApis.Outcome;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessCredential;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.ScramVerifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.errors.DuplicateResourceException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData.UserName;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterUserScramCredentialsRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeUserScramCredentialsRequest;

/** DescribeUserScramCredentials and AlterUserScramCredentials. */
record ScramHandler(AccessApis access) {
  private static final int MIN_ITERATION_COUNT = 4096;
  private static final int MAX_ITERATION_COUNT = 16_384;

  private record UserChanges(
      String name,
      List<ScramCredentialDeletion> deletions,
      List<ScramCredentialUpsertion> upsertions) {
    UserChanges(String name) {
      this(name, new ArrayList<>(), new ArrayList<>());
    }
  }

  void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
        0,
        DescribeUserScramCredentialsRequest.class,
        call -> access.readDocuments(call, "", documents -> describeUsers(call, documents)));
    registry.registerApi(
        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
        0,
        AlterUserScramCredentialsRequest.class,
        this::alterUsers);
  }

  private static void describeUsers(
      KafkaCall<DescribeUserScramCredentialsRequest> call, List<AccessDocument> documents) {
    // The documents of the files come last, and replace stored credentials as they do in a login.
    var documentsByName = new TreeMap<String, AccessDocument>();
    documents.stream()
        .filter(document -> document.getCredentialsCount() > 0)
        .forEach(document -> documentsByName.put(document.getName(), document));
    List<UserName> requested = call.getRequest().data().users();
    boolean listsAll = requested == null || requested.isEmpty();
    Map<String, Long> countsByName =
        (listsAll ? documentsByName.keySet().stream() : requested.stream().map(UserName::name))
            .collect(
                Collectors.groupingBy(name -> name, LinkedHashMap::new, Collectors.counting()));
    var response = new DescribeUserScramCredentialsResponseData().setErrorMessage(null);
    countsByName.forEach((name, count) -> {
      List<CredentialInfo> credentials =
          describeCredentials(
              documentsByName.getOrDefault(name, AccessDocument.getDefaultInstance()));
      var result = new DescribeUserScramCredentialsResult().setUser(name).setErrorMessage(null);
      if (count > 1) {
        result
            .setErrorCode(Errors.DUPLICATE_RESOURCE.code())
            .setErrorMessage("the request names the user twice");
      } else if (credentials.isEmpty()) {
        result
            .setErrorCode(Errors.RESOURCE_NOT_FOUND.code())
            .setErrorMessage("the user has no SCRAM credential");
      } else {
        result.setCredentialInfos(credentials);
      }
      if (!listsAll || !credentials.isEmpty()) {
        response.results().add(result);
      }
    });
    call.sendResponse(response);
  }

  private static List<CredentialInfo> describeCredentials(AccessDocument document) {
    return AccessChanges.removeSecrets(document).getCredentialsList().stream()
        .filter(credential -> credential.getIterationCount() > 0)
        .map(credential ->
            new CredentialInfo()
                .setMechanism(ScramMechanism.fromMechanismName(credential.getMechanism()).type())
                .setIterations(credential.getIterationCount()))
        .toList();
  }

  private void alterUsers(KafkaCall<AlterUserScramCredentialsRequest> call) {
    var changesByName = new LinkedHashMap<String, UserChanges>();
    for (ScramCredentialDeletion deletion : call.getRequest().data().deletions()) {
      changesByName.computeIfAbsent(deletion.name(), UserChanges::new).deletions.add(deletion);
    }
    for (ScramCredentialUpsertion upsertion : call.getRequest().data().upsertions()) {
      changesByName.computeIfAbsent(upsertion.name(), UserChanges::new).upsertions.add(upsertion);
    }
    List<UserChanges> users = List.copyOf(changesByName.values());
    access.applyChanges(
        call,
        users,
        ScramHandler::createChange,
        /* validateOnly= */ false,
        outcomes -> {
          var response = new AlterUserScramCredentialsResponseData();
          for (int index = 0; index < users.size(); index++) {
            ApiError error = selectError(users.get(index), outcomes.get(index));
            response
                .results()
                .add(
                    new AlterUserScramCredentialsResult()
                        .setUser(users.get(index).name)
                        .setErrorCode(error.error().code())
                        .setErrorMessage(error.message()));
          }
          call.sendResponse(response);
        });
  }

  private static ApiError selectError(UserChanges user, Outcome outcome) {
    return outcome.error().isSuccess() && !outcome.changed() && !user.deletions.isEmpty()
        ? new ApiError(Errors.RESOURCE_NOT_FOUND, "the user has no such credential")
        : outcome.error();
  }

  private static AccessChange createChange(UserChanges user) {
    if (user.name.isEmpty()) {
      throw new UnacceptableCredentialException("the user's name must not be empty");
    }
    var change = AccessChange.newBuilder().setName(user.name);
    var mechanisms = new HashSet<String>();
    user.deletions.forEach(
        deletion -> change.addRemovedMechanisms(getMechanismName(deletion.mechanism())));
    mechanisms.addAll(change.getRemovedMechanismsList());
    for (ScramCredentialUpsertion upsertion : user.upsertions) {
      AccessCredential credential = createCredential(upsertion);
      change.addAddedCredentials(credential);
      mechanisms.add(credential.getMechanism());
    }
    if (mechanisms.size() < user.deletions.size() + user.upsertions.size()) {
      throw new DuplicateResourceException("the request changes one credential twice");
    }
    return change.build();
  }

  private static AccessCredential createCredential(ScramCredentialUpsertion upsertion) {
    String mechanism = getMechanismName(upsertion.mechanism());
    if (upsertion.iterations() < MIN_ITERATION_COUNT
        || upsertion.iterations() > MAX_ITERATION_COUNT) {
      throw new UnacceptableCredentialException(
          "iterations=%d must be in [%d, %d]"
              .formatted(upsertion.iterations(), MIN_ITERATION_COUNT, MAX_ITERATION_COUNT));
    }
    try {
      return ScramVerifier.fromSaltedPassword(
              mechanism, upsertion.iterations(), upsertion.salt(), upsertion.saltedPassword())
          .toCredential();
    } catch (IllegalArgumentException e) {
      throw new UnacceptableCredentialException(e.getMessage(), e);
    }
  }

  private static String getMechanismName(byte type) {
    ScramMechanism mechanism = ScramMechanism.fromType(type);
    if (mechanism == ScramMechanism.UNKNOWN) {
      throw new UnsupportedSaslMechanismException("SCRAM mechanism=" + type + " is unknown");
    }
    return mechanism.mechanismName();
  }
}
