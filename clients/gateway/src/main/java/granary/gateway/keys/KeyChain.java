package granary.gateway.keys;

import granary.client.keys.KeyView;
import granary.client.keys.Note;
import granary.protocol.codec.Bytes;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import java.util.Optional;

/** The payment keys of one {@code Idempotency-Key}. A link is tried only once the one before it has passed on. */
public record KeyChain(RequestNames names, String name) {
    /** Release 0.4 wrote this note for a request that was a mistake. The key may have paid under a later link. */
    private static final Note MISTAKE = new Note.Rejected(0);

    private static final Bytes NUMBER_WAS_CHOSEN = Bytes.wrap(new byte[] {1});

    /** The first link that has not passed on, with its use if it has one. */
    public record End(int index, Optional<KeyUse> use) {}

    /** Returns a claim whose link passes on if its transaction is refused because an account's number is taken. */
    public static Claim passingOnIfNumberIsTaken(Claim claim) {
        return new Claim(
                claim.member(),
                claim.log(),
                claim.memberKey(),
                claim.sinceMillis(),
                claim.keys(),
                claim.fingerprint(),
                NUMBER_WAS_CHOSEN,
                claim.charges());
    }

    public static boolean passesOn(KeyUse use) {
        return use.note()
                ? Note.in(use).equals(Optional.of(MISTAKE))
                : use.outcome() == Outcome.ALREADY_EXISTS && use.detail().equals(NUMBER_WAS_CHOSEN);
    }

    public PaymentKey link(int index) {
        return names.link(name, index);
    }

    /** The search doubles its steps, since release 0.4 left a link for each repeat of a mistake. */
    public End endIn(KeyView view) {
        int passed = -1;
        for (int step = 1; ; ) {
            Optional<KeyUse> use = view.find(link(passed + step));
            if (use.filter(KeyChain::passesOn).isPresent()) {
                passed += step;
                step *= 2;
            } else if (step == 1) {
                return new End(passed + 1, use);
            } else {
                step = 1;
            }
        }
    }
}
