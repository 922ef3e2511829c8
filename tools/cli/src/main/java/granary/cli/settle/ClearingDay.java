package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.CommonOptions;
import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.trade.ClearingPlan;
import granary.client.trade.Draft;
import granary.client.trade.TradeException;
import granary.protocol.codec.Encodable;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.TicketUse;
import granary.protocol.state.Entry;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.runtime.SetupException;
import java.math.BigInteger;
import java.text.Normalizer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps a day from settling twice. A draft is signed long before it runs, so it cannot claim a payment key itself. Instead every draft is noted
 * under the day's next key, in the member's log of runs, before its file exists. It is noted only once each earlier draft of the day has provably
 * not settled, and either never can or ends a hold that the new one ends too.
 *
 * <p>A day is named by its house and its reference. Without a reference, it is named by its net positions. A change to those names would clear old days again.
 */
final class ClearingDay {
    private static final String KIND = "clearing";

    /** @param binds whether the earlier drafts under this name are of the same day. Two days with references may have equal positions */
    private record Name(Hash hash, boolean binds) {}

    private final ClientSession session;
    private final CommandDeadline deadline;
    private final PaymentKeys keys;
    private final String reference;
    private final List<Long> houses;
    private final List<Name> names = new ArrayList<>();

    ClearingDay(
            ClearingPlan plan,
            String reference,
            ClientSession session,
            CommandDeadline deadline,
            CommonOptions common) {
        this.session = session;
        this.deadline = deadline;
        this.reference = normalised(reference);
        houses = plan.houses();
        keys = session.paymentKeys(KeyLog.RUNS, deadline.remaining(), common::progress);
        var nets = new TreeMap<Long, BigInteger>();
        for (long house : houses) {
            nets.putAll(plan.netsOf(house));
            if (!this.reference.isEmpty()) {
                addName(out -> out.u8(0).i64(house).text(this.reference), true);
            }
        }
        nets.values().removeIf(net -> net.signum() == 0);
        if (!nets.isEmpty()) {
            addName(
                    out -> {
                        out.u8(1);
                        nets.forEach((account, net) -> out.i64(account).text(net.toString()));
                    },
                    this.reference.isEmpty());
        }
    }

    /**
     * Does as {@link #admit}, for the renewal of any draft. One that has no clearing needs no note. A note in another member's log would be hidden from
     * whoever drafted the day, so only that member or the houses' own renews a draft that {@code clearing draft} could have written.
     */
    static Optional<Entry> admitRenewal(
            Draft old, Draft renewed, ClientSession session, CommandDeadline deadline, CommonOptions common) {
        List<Operation.Clear> clears = DraftedClearing.clearsIn(renewed).toList();
        if (clears.isEmpty()) {
            return Optional.empty();
        }
        var plan = new ClearingPlan();
        clears.forEach(plan::add);
        var day = new ClearingDay(plan, renewed.body().reference(), session, deadline, common);
        int member = day.keys.claimant().member();
        boolean hasTheHouses = plan.houses().stream()
                .allMatch(house -> renewed.proofBundle().account(house).member() == member);
        if (clears.size() == renewed.body().operations().size() && !hasTheHouses && !day.hasNoted(old)) {
            throw new SetupException(
                    "it moved nothing, but it is a clearing that member %d did not draft, and renewed here its day could settle twice. Have the exchange renew it, or run 'granary clearing draft' again"
                            .formatted(member));
        }
        return day.admit(renewed);
    }

    /** Says that no draft was written, since the day was cleared by the transaction that made this entry. */
    static void reportCleared(Entry entry, CommonOptions common) {
        String why =
                "this day was cleared at height %d, at %s, by transaction %s. If this is another day, give it a --reference of its own"
                        .formatted(
                                entry.height(),
                                Instant.ofEpochMilli(entry.timeMillis()),
                                entry.transaction().id());
        common.print(
                Map.of(
                        "error",
                        why,
                        "outcome",
                        "settled",
                        "id",
                        entry.transaction().id().toString(),
                        "height",
                        entry.height()),
                "No draft was written, because " + why + ".");
    }

    /** Returns an entry of the clearing that settled this day, if one has. */
    Optional<Entry> settlement() {
        return settlementAmong(draftsUnder(Name::binds), _ -> true);
    }

    /** Returns the noted hold of each earlier draft that may still run. A new draft that ends them too need not wait for those drafts. */
    Set<HoldId> contestedHolds(long nowMillis) {
        return draftsUnder(Name::binds).stream()
                .filter(draft -> nowMillis <= draft.closesMillis() && !hasUsedItsTicket(draft))
                .map(DraftedClearing::hold)
                .collect(Collectors.toSet());
    }

    /** Notes the draft, unless the day has settled, and then returns an entry of that clearing. Throws if an earlier draft could settle as well. */
    Optional<Entry> admit(Draft draft) {
        DraftedClearing own = DraftedClearing.of(draft).orElse(null);
        Set<DraftedClearing> judged = new HashSet<>();
        while (own != null) {
            KeyView view = keys.viewNow(deadline::remaining);
            var earlier = new ArrayList<DraftedClearing>();
            var notes = new ArrayList<KeyedNote>();
            for (Name name : names) {
                List<KeyUse> uses = notedUnder(name, view);
                List<DraftedClearing> drafts = uses.stream()
                        .flatMap(use -> DraftedClearing.in(use).stream())
                        .toList();
                if (!drafts.contains(own)) {
                    drafts.stream()
                            .filter(other -> name.binds() && judged.add(other))
                            .forEach(earlier::add);
                    notes.add(new KeyedNote(keyOf(name, uses.size()), KeyedNote.NO_CONTENT, own.note()));
                }
            }
            Optional<Entry> settled = settlementAmong(earlier, other -> other.excludes(draft));
            if (settled.isPresent() || notes.isEmpty()) {
                return settled;
            }
            // Another drafter may take a key first, which the next round finds.
            if (keys.write(notes, deadline::remaining).stream().anyMatch(KeyAnswer.Unknown.class::isInstance)) {
                throw new TradeException(
                        TradeException.Reason.UNANSWERED,
                        "the ledger did not note the day in time, so no draft was written. Repeat this command");
            }
        }
        return Optional.empty();
    }

    private Optional<Entry> settlementAmong(List<DraftedClearing> drafts, Predicate<DraftedClearing> mayStayOpen) {
        for (DraftedClearing draft : drafts) {
            // The ticket is read first. If it was used and the hold is active afterwards, the draft was refused or
            // called off.
            boolean isOver = !mayStayOpen.test(draft) && hasUsedItsTicket(draft);
            RecordProof proof = read(new RecordKey.OfHold(draft.hold()));
            Optional<Hold> hold = proof.record(Hold.class);
            long nowMillis = proof.seal().timeMillis();
            if (hold.filter(known -> known.state() == Hold.State.ACTIVE).isEmpty()) {
                Optional<Entry> entry = entryOf(draft, hold, nowMillis);
                if (entry.isPresent()) {
                    return entry;
                }
            } else if (!isOver && nowMillis <= draft.closesMillis() && !mayStayOpen.test(draft)) {
                throw new SetupException(
                        "an earlier draft of this day, with the id %s, can still settle until %s, and with this one both might. Wait until then, or first %s"
                                .formatted(
                                        draft.id(),
                                        Instant.ofEpochMilli(draft.closesMillis()),
                                        (draft.ticket().isPresent()
                                                        ? "call it off with 'granary trade cancel', or "
                                                        : "")
                                                + "take its cover away with 'granary hold release " + draft.hold()
                                                + "'"));
            }
        }
        return Optional.empty();
    }

    /** The register forgets an ended hold, but the account's statement shows for ever what ended it. The reference also finds a draft that release 0.5 renewed,
     * but at another house it may be that of another part of the day. */
    private Optional<Entry> entryOf(DraftedClearing draft, Optional<Hold> ended, long nowMillis) {
        long opensMillis = draft.id().opensMillis(session.epoch().timing());
        long fromMillis = ended.map(Hold::endedMillis).orElse(Math.min(opensMillis, nowMillis));
        long lastMillis = ended.map(Hold::endedMillis).orElse(Math.min(draft.closesMillis(), nowMillis));
        return session
                .proven(deadline, (client, left) -> client.statement(draft.account(), fromMillis, lastMillis + 1, left))
                .orElseThrow()
                .entries()
                .stream()
                .filter(draft::isSignedByItsHouse)
                .filter(entry -> draft.mayRunAs(entry.transaction().id())
                        || (houses.contains(draft.house()) && hasTheReference(entry)))
                .findFirst();
    }

    private boolean hasTheReference(Entry entry) {
        return !reference.isEmpty() && normalised(entry.reference()).equals(reference);
    }

    /** References that differ only in their spaces, or in how their letters are composed, name one day. */
    private static String normalised(String reference) {
        return Normalizer.normalize(reference, Normalizer.Form.NFKC).strip().replaceAll(" +", " ");
    }

    private boolean hasUsedItsTicket(DraftedClearing draft) {
        return draft.ticket()
                .flatMap(name -> read(new RecordKey.OfTicket(name)).record(TicketUse.class))
                .isPresent();
    }

    private boolean hasNoted(Draft draft) {
        return DraftedClearing.of(draft)
                .filter(draftsUnder(_ -> true)::contains)
                .isPresent();
    }

    private List<DraftedClearing> draftsUnder(Predicate<Name> chosen) {
        KeyView view = keys.viewNow(deadline::remaining);
        return names.stream()
                .filter(chosen)
                .flatMap(name -> notedUnder(name, view).stream().flatMap(use -> DraftedClearing.in(use).stream()))
                .distinct()
                .toList();
    }

    private RecordProof read(RecordKey key) {
        return session.proven(deadline, (client, left) -> client.record(key, left))
                .proof();
    }

    private List<KeyUse> notedUnder(Name name, KeyView view) {
        var uses = new ArrayList<KeyUse>();
        for (Optional<KeyUse> next = view.find(keyOf(name, 0));
                next.isPresent();
                next = view.find(keyOf(name, uses.size()))) {
            uses.add(next.get());
        }
        return uses;
    }

    private PaymentKey keyOf(Name name, int draft) {
        return keys.claimant().secret().key(KIND, out -> out.put(name.hash()).i32(draft));
    }

    private void addName(Encodable name, boolean binds) {
        names.add(new Name(HashDomain.LEAF.hash(name), binds));
    }
}
