package granary.member.charter;

import granary.client.trade.SafeText;
import granary.member.ceremony.GenesisSummary;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Terms;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Says in plain words what a charter changes. It compares the two sets of terms, so nothing that the drafter says has to be believed. */
public record CharterSummary(Epoch present, Amendment amendment) {

    public String inWords() {
        Charter charter = amendment.charter();
        List<String> changes = changes();
        var lines = new ArrayList<String>();
        lines.add("This charter would begin epoch %d of the network '%s', by %s at the latest. Its hash is%n  %s%n"
                .formatted(
                        charter.epoch(),
                        present.name(),
                        Instant.ofEpochMilli(charter.deadlineMillis()).truncatedTo(ChronoUnit.SECONDS),
                        charter.hash()));
        if (present.genesis().isTrial()) {
            lines.add(GenesisSummary.TRIAL + ".\n");
        }
        changes.forEach(change -> lines.add("- " + change));
        lines.add(
                changes.isEmpty()
                        ? "It changes nothing, and so only ends any other amendment.\n"
                        : "Nothing else changes.\n");
        charter.terms().committees().forEach(committee -> lines.add(aboutMargin(committee)));
        lines.add(aboutSignatures());
        return String.join("\n", lines);
    }

    /** Returns a sentence for each difference. */
    public List<String> changes() {
        Terms before = present.terms();
        Terms after = amendment.terms();
        var changes = new ArrayList<String>();
        if (after.version() != before.version()) {
            changes.add(
                    "The protocol goes from version %d to version %d. Any gateway or client whose release lacks that stops, and there is no way back."
                            .formatted(before.version(), after.version()));
        }
        for (Layer layer : Layer.values()) {
            changes.addAll(aboutSeats(layer, before, after));
        }
        if (after.capacity().perSecond() != before.capacity().perSecond()) {
            changes.add("The capacity goes from %,d to %,d transfers a second."
                    .formatted(before.capacity().perSecond(), after.capacity().perSecond()));
        }
        changes.addAll(aboutArrivalsAndDepartures(before, after));
        changes.addAll(aboutMembers(before, after));
        after.observers().stream()
                .filter(observer -> !before.observers().contains(observer))
                .forEach(observer -> changes.add("%s may read the whole ledger, with the key %s.%s"
                        .formatted(
                                observer.name(),
                                observer.key(),
                                after.memberOf(observer).isPresent()
                                        ? " That key counts as this member's own, and only reads."
                                        : "")));
        before.observers().stream()
                .filter(observer -> !after.observers().contains(observer))
                .forEach(observer ->
                        changes.add("The key %s of %s may no longer read.".formatted(observer.key(), observer.name())));
        if (!after.pruning().equals(before.pruning())) {
            changes.add("Pruning changes. " + after.pruning().inWords());
        }
        if (!after.extension().equals(before.extension())
                && !after.extension().equals(after.pruning().asExtension())) {
            changes.add("Parameters change that this release cannot read.");
        }
        // The drafter chooses the names in a charter.
        return changes.stream().map(SafeText::of).toList();
    }

    public List<String> unsigned() {
        return amendment.awaited(present).stream()
                .map(member -> present.members().get(member).name())
                .toList();
    }

    public String aboutSignatures() {
        int count = amendment.signatures().count();
        int needed = Amendment.signaturesNeeded(present);
        return count >= needed
                ? "It has the %d members' signatures that it needs.".formatted(needed)
                : "It has %d of the %d members' signatures that it needs. Still to sign: %s."
                        .formatted(count, needed, String.join(", ", unsigned()));
    }

    private static List<String> aboutSeats(Layer layer, Terms before, Terms after) {
        int sizeBefore = before.committee(layer).size();
        int sizeAfter = after.committee(layer).size();
        var changes = new ArrayList<String>();
        if (sizeAfter != sizeBefore) {
            changes.add("The %s layer goes from %d to %d seats.".formatted(layer, sizeBefore, sizeAfter));
        }
        for (int index = 0; index < Math.max(sizeBefore, sizeAfter); index++) {
            var node = new NodeId(layer, index);
            Seat was = before.seat(node);
            Seat next = after.seat(node);
            if (!was.equals(next)) {
                changes.add(
                        was.key().equals(next.key())
                                ? "%s keeps its key, and passes from %s to %s."
                                        .formatted(node, ownerOf(was, before), ownerOf(next, after))
                                : next.isVacant()
                                        ? "%s is expelled. It is %s.".formatted(node, describe(was, before))
                                        : "%s goes to %s, in place of %s."
                                                .formatted(node, describe(next, after), describe(was, before)));
            }
        }
        return changes;
    }

    private static String describe(Seat seat, Terms terms) {
        return seat.isVacant()
                ? "nobody"
                : "the node of %s with the key %s".formatted(ownerOf(seat, terms), seat.key());
    }

    private static String ownerOf(Seat seat, Terms terms) {
        return seat.member() < terms.members().size()
                ? terms.members().get(seat.member()).name()
                : "no member";
    }

    private static List<String> aboutArrivalsAndDepartures(Terms before, Terms after) {
        var changes = new ArrayList<String>();
        for (int index = 0; index < after.members().size(); index++) {
            Member member = after.members().get(index);
            boolean governed = index < before.members().size()
                    && before.members().get(index).governs();
            if (member.governs() && !governed) {
                changes.add("%s is admitted as member %d. It may open accounts, issue assets and sign charters."
                        .formatted(member.name(), index));
            } else if (governed && !member.governs()) {
                changes.add(
                        "%s is removed, and signs no more charters. Its accounts stay and can spend, and %s can freeze or thaw them."
                                .formatted(
                                        member.name(),
                                        member.hasClientKey() ? "the key " + member.clientKey() : "nobody"));
            }
        }
        return changes;
    }

    /** Members to whom the same happens share a sentence, so that one who is treated differently stands out. */
    private static List<String> aboutMembers(Terms before, Terms after) {
        var namesByChange = new LinkedHashMap<String, List<String>>();
        int count = Math.max(before.members().size(), after.members().size());
        for (int member = 0; member < count; member++) {
            Map<String, String> was = factsOf(member, before);
            Map<String, String> next = factsOf(member, after);
            String name = (was.isEmpty() ? after : before).members().get(member).name();
            for (String fact : (was.isEmpty() ? next : was).keySet()) {
                if (!Objects.equals(was.get(fact), next.get(fact))) {
                    namesByChange
                            .computeIfAbsent(
                                    "the %s goes from %s to %s."
                                            .formatted(
                                                    fact,
                                                    was.getOrDefault(fact, "none"),
                                                    next.getOrDefault(fact, "none")),
                                    _ -> new ArrayList<>())
                            .add(name);
                }
            }
        }
        return namesByChange.entrySet().stream()
                .map(same -> "For %s, %s"
                        .formatted(
                                same.getValue().size() == count ? "every member" : String.join(", ", same.getValue()),
                                same.getKey()))
                .toList();
    }

    private static Map<String, String> factsOf(int index, Terms terms) {
        var facts = new LinkedHashMap<String, String>();
        if (index < terms.members().size()) {
            Member member = terms.members().get(index);
            Capacity capacity = terms.capacity();
            int disperser = capacity.dispersers().get(index);
            facts.put("name", member.name());
            facts.put("client key", inWords(member.clientKey()));
            facts.put("governance key", inWords(member.governanceKey()));
            facts.put(
                    "reservation",
                    "%,d a second".formatted(capacity.reservations().get(index)));
            facts.put(
                    "disperser",
                    disperser == Capacity.OWN_LANE
                            ? "its own lane"
                            : NodeId.storage(disperser).toString());
            facts.put(
                    "limit on accounts",
                    "%,d".formatted(capacity.limitsOf(index).accounts()));
            facts.put("limit on holds", "%,d".formatted(capacity.limitsOf(index).holds()));
        }
        return facts;
    }

    private static String inWords(PublicKey key) {
        return key.equals(PublicKey.NONE) ? "none" : key.toString();
    }

    private static String aboutMargin(Committee layer) {
        return "The %s layer would have %d nodes in %d seats, work while %d of them do, and survive %d faulty."
                .formatted(
                        layer.layer(),
                        layer.size() - layer.vacancies(),
                        layer.size(),
                        layer.liveQuorum(),
                        Math.max(0, layer.faults() - layer.vacancies()));
    }
}
