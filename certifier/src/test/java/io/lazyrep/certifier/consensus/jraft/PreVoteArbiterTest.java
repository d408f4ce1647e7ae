package io.lazyrep.certifier.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.certifier.consensus.restart.EntryId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreVoteArbiterTest {
  private final PreVoteArbiter first = new PreVoteArbiter("certifier-1");
  private final PreVoteArbiter second = new PreVoteArbiter("certifier-2");

  @ParameterizedTest
  @CsvSource({"7, 7, true", "8, 7, true", "7, 8, false"})
  void allowsExactlyOneOfTwoCrossingRequests(
      long firstIndex, long secondIndex, boolean isFirstAllowed) {
    EntryId firstLastId = new EntryId(1, firstIndex);
    EntryId secondLastId = new EntryId(1, secondIndex);
    first.onRequestSent("certifier-2", firstLastId);
    second.onRequestSent("certifier-1", secondLastId);
    assertThat(second.allowsPreVote("certifier-1", firstLastId)).isEqualTo(isFirstAllowed);
    assertThat(first.allowsPreVote("certifier-2", secondLastId)).isEqualTo(!isFirstAllowed);
  }

  @Test
  void deniesOnlyWhileARequestToThatPeerIsPending() {
    EntryId lastId = new EntryId(1, 7);
    first.onRequestSent("certifier-2", lastId);
    first.onRequestSent("certifier-2", lastId);
    assertThat(first.allowsPreVote("certifier-3", lastId)).isTrue();
    first.onRequestEnded("certifier-2");
    assertThat(first.allowsPreVote("certifier-2", lastId)).isFalse();
    first.onRequestEnded("certifier-2");
    assertThat(first.allowsPreVote("certifier-2", lastId)).isTrue();
  }
}
