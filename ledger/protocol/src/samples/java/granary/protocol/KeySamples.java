package granary.protocol;

import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.NOW_MILLIS;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.crypto.Signer;
import granary.protocol.keys.Charge;
import granary.protocol.keys.ChargeDay;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.List;
import java.util.stream.LongStream;

/** A true value of every type that has to do with payment keys, on the network of {@link Samples}. */
public final class KeySamples {
    public static final Signer MEMBER = Samples.key("member:0");
    public static final Claim CLAIM = claim(2);
    public static final Transaction CLAIMED =
            claimed(Transaction.signAlone(GENESIS, Samples.body(5, 0).withClaim(CLAIM), Samples.payer(0)));
    public static final Transaction NOTE = claimed(Transaction.signAlone(
            GENESIS, TransactionBody.note(GENESIS, Samples.body(6, 0).id(), claim(1)), MEMBER));

    private static final ChargeDay DAY = new ChargeDay(1_799_992_800_000L, 1_800_079_200_000L);
    public static final Claim CHARGING =
            CLAIM.withCharges(List.of(new Charge(0x107, 250, 1000, DAY), new Charge(-2, -5, 0, DAY)));
    public static final DailyCounters COUNTERS = new DailyCounters(
            RecordKey.OfCounters.holding(0, 7),
            List.of(
                    new DailyCounters.Counter(0x107, 250, DAY.endsMillis()),
                    new DailyCounters.Counter(7, 1, DAY.beginsMillis())));

    public static final RecordKey.OfKeyLog LOG = new RecordKey.OfKeyLog(0, KeyLog.FILES);

    /** A log of five entries, and its page from the fourth on. */
    public static final KeyLogHead HEAD = new KeyLogHead(LOG, uses(0, 5).appendTo(MerkleFrontier.EMPTY));

    public static final KeyLogPage PAGE =
            new KeyLogPage(uses(0, 3).appendTo(MerkleFrontier.EMPTY), uses(3, 5), List.of());

    private KeySamples() {}

    public static Claim claim(int keys) {
        return new Claim(
                0,
                KeyLog.FILES,
                MEMBER.publicKey(),
                NOW_MILLIS - 100,
                LongStream.range(0, keys)
                        .mapToObj(key -> new PaymentKey(keys, key))
                        .toList(),
                new Fingerprint(3, 4),
                Bytes.wrap(new byte[] {5, 6}));
    }

    public static Transaction claimed(Transaction signed) {
        return signed.withClaimAuthorisation(
                Authorisation.signClaims(GENESIS, MEMBER, List.of(signed.key().bodyHash()))
                        .getFirst());
    }

    public static KeyUse use(long index) {
        return new KeyUse(
                LongStream.rangeClosed(0, index % 3)
                        .mapToObj(key -> new PaymentKey(index, key))
                        .toList(),
                CLAIM.fingerprint(),
                Bytes.wrap(new byte[(int) (index % 5)]),
                index % 2 == 1,
                CLAIMED.key(),
                Outcome.SETTLED,
                1,
                (int) index,
                NOW_MILLIS + 10);
    }

    public static PackedUses uses(long from, long end) {
        return PackedUses.of(
                LongStream.range(from, end).mapToObj(KeySamples::use).toList());
    }
}
