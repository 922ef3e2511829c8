package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.journal.TaggedIds;
import granary.protocol.crypto.HashDomain;
import granary.protocol.state.RefusalPage;
import granary.testkit.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyMarkTest {
    private static final TaggedIds MEMBER = secret("member");
    private static final TaggedIds ONE = secret("one");
    private static final TaggedIds OTHER = secret("other");

    @Test
    void twoJournalsMakeDifferentIdsEvenWhereTheirFingerprintsAgree() {
        assertThat(keys().filter(key -> KeyMark.of(key, MEMBER, ONE).equals(KeyMark.of(key, MEMBER, OTHER))))
                .isEmpty();
    }

    @Test
    void theLargestRequestNeverReachesTheSerialThatAsksToBeListed() {
        var first = keys().mapToInt(key -> KeyMark.of(key, MEMBER, ONE).firstSerial())
                .summaryStatistics();

        assertThat(first.getMin()).isNotNegative();
        assertThat(first.getMax() + PaymentRoutes.MAX_IN_BULK - 1).isLessThan(RefusalPage.LISTED_BITS);
    }

    /** What a recovery has found under the journal's own fingerprint is reported as forgotten. */
    @Test
    @KnownBug(value = "B627", failsWith = "keys that another journal seems to have forgotten")
    void twoJournalsGiveNoKeyTheSameFingerprint() {
        List<String> alike = keys().filter(key -> KeyMark.of(key, MEMBER, ONE).fingerprint()
                        == KeyMark.of(key, MEMBER, OTHER).fingerprint())
                .toList();

        assertThat(alike)
                .as("keys that another journal seems to have forgotten")
                .isEmpty();
    }

    private static Stream<String> keys() {
        return IntStream.range(0, 50_000).mapToObj(number -> "key-" + number);
    }

    private static TaggedIds secret(String name) {
        return new TaggedIds(HashDomain.LEAF.hash(out -> out.text(name)));
    }
}
