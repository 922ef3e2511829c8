package granary.backoffice.files;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.journal.TaggedIds;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PaymentFingerprintsTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;

    @Test
    void aTransferWithARandomIdIsNotStored() {
        var random = new SplittableRandom(1);
        var index = new PaymentFingerprints(new TaggedIds(Hash.ZERO));

        assertThat(Stream.generate(() -> new TransactionKey(1, TransactionId.at(NOW_MILLIS, random), Hash.ZERO))
                        .map(key -> new Entry(
                                Hash.ZERO, 0, 1, 0, 1, NOW_MILLIS, 0, key, 0, Entry.Kind.TRANSFER, 2, -5, 0, 0, 0, "e"))
                        .limit(1000))
                .allMatch(entry -> index.fingerprintsOf(entry).isEmpty());
    }
}
