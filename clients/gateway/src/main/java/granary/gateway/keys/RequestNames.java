package granary.gateway.keys;

import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentSecret;
import granary.client.paidbefore.OldRequests;
import granary.protocol.crypto.Hash;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.PaymentKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives every key of the log of requests. A change to any of them would pay old requests again. */
public record RequestNames(PaymentSecret secret) {
    /** The digest is the leaf hash of the request's canonical JSON, as release 0.2 kept it too. */
    public Fingerprint fingerprint(Hash digest) {
        return secret.fingerprint("request", digest);
    }

    /** The fingerprint is part of each key, so that no two bulks can share any. */
    public List<PaymentKey> items(PaymentKey bulk, Fingerprint fingerprint, int count) {
        PaymentKey whole = secret.key("bulk", out -> out.put(bulk).put(fingerprint));
        return IntStream.range(0, count)
                .mapToObj(position -> secret.item(whole, position))
                .toList();
    }

    /** Names a guard of a bulk's opening, which tells of the routes that the bulk takes. */
    PaymentKey route(PaymentKey bulk, String route) {
        return secret.key("bulk's route", out -> out.put(bulk).text(route));
    }

    /** Names a guard of the transaction that opens an account whose number a gateway chose. */
    public PaymentKey accountNumber(long number) {
        return secret.key("account number", out -> out.i64(number));
    }

    PaymentKey link(String name, int index) {
        return secret.key("request", out -> out.text(name).i32(index));
    }

    /** Returns the notes that record an old request. The last is the request's own, and any before it are a bulk's items. */
    public List<KeyedNote> notesOfOld(
            OldRequests old, String spelling, Fingerprint fingerprint, List<Note.Earlier> transactions) {
        PaymentKey key = old.request(spelling, OldRequests.hasPaid(transactions));
        if (transactions.size() == 1) {
            return List.of(new KeyedNote(key, fingerprint, transactions.getFirst()));
        }
        List<PaymentKey> items = items(key, fingerprint, transactions.size());
        return Stream.concat(
                        IntStream.range(0, items.size())
                                .mapToObj(
                                        place -> new KeyedNote(items.get(place), fingerprint, transactions.get(place))),
                        Stream.of(new KeyedNote(
                                key,
                                fingerprint,
                                BulkOpening.ofOld(items.size()).note())))
                .toList();
    }
}
