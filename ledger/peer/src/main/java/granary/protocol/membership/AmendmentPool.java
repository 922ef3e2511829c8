package granary.protocol.membership;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.Horizon;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.MembershipMessage.Amend;
import granary.protocol.message.MembershipMessage.AmendAnswer;
import granary.protocol.port.Host;
import granary.protocol.verify.CharterVerifier;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Remembers the amendments that each member submitted, and adds up the signatures on each charter. */
final class AmendmentPool {
    /** How many signatures of amendments and addresses a node checks a second, for all members together. */
    private static final long CHECKS_PER_SECOND = 1000;

    /** What checking a charter's terms is charged, in signatures. */
    private static final long CHECKS_PER_CHARTER = 20;

    /** How many charters are remembered for each member. The one that it submitted longest ago goes first. */
    private static final int CHARTERS_PER_MEMBER = 8;

    private record Early(ClientId member, Amend submitted) {}

    private final Host host;
    private final SharedRate rate;
    private final SortedMap<Integer, SequencedMap<Charter, Amend>> byMember = new TreeMap<>();

    /** Each member's last submission for an epoch whose beginning this node has not heard of yet. */
    private final SortedMap<Integer, Early> early = new TreeMap<>();

    private final Map<ClientId, Amend> unanswered = new LinkedHashMap<>();

    AmendmentPool(Host host) {
        this.host = host;
        rate = new SharedRate(host.clock(), CHECKS_PER_SECOND, CHECKS_PER_SECOND / 4);
    }

    /** Returns the directory, with the amendment in it if that is now pending. Only a refusal is answered at once. */
    Directory onAmend(ClientId member, Amend submitted, Directory directory) {
        if (!rate.allows(member)) {
            return directory;
        }
        if (isEarly(submitted, directory)) {
            early.put(member.member(), new Early(member, submitted));
            return directory;
        }
        return answer(member, submitted, directory);
    }

    /** Forgets the charters of epochs that have begun, and takes the submissions whose turn has come, as {@link #onAmend} does. */
    Directory catchUpWith(Directory directory) {
        byMember.values()
                .forEach(own ->
                        own.keySet().removeIf(charter -> directory.epoch().knows(charter.epoch())));
        Directory merged = directory;
        for (Early held : List.copyOf(early.values())) {
            if (!isEarly(held.submitted(), directory)) {
                early.remove(held.member().member());
                merged = answer(held.member(), held.submitted(), merged);
            }
        }
        return merged;
    }

    private static boolean isEarly(Amend submitted, Directory directory) {
        Charter charter = submitted.amendment().charter();
        return charter.network().equals(directory.epoch().network())
                && !directory.epoch().knows(charter.epoch() - 1);
    }

    private Directory answer(ClientId member, Amend submitted, Directory directory) {
        Amendment amendment = submitted.amendment();
        rate.charge(
                member,
                CHECKS_PER_CHARTER
                        + amendment.signatures().count()
                        + directory.epoch().members().size()
                        + submitted.addresses().size());
        CharterVerifier charters = directory.verifier().charters();
        long nowMillis = host.clock().wallMillis();
        Optional<AmendmentRefusal> refusal = charters.refusal(amendment, nowMillis)
                .filter(found -> found.reason() != AmendmentRefusal.Reason.TOO_FEW_SIGNATURES)
                .or(() -> refusalOfAddresses(submitted, directory));
        Directory merged = directory;
        if (refusal.isEmpty()) {
            remember(member.member(), submitted);
            List<Amend> alike = submissions()
                    .filter(other -> other.amendment().charter().equals(amendment.charter()))
                    .toList();
            Amendment sum = Stream.concat(
                            alike.stream().map(Amend::amendment), withCharterOf(amendment, directory).stream())
                    .reduce(amendment, Amendment::and);
            refusal = charters.refusal(sum, nowMillis);
            if (refusal.isEmpty()) {
                merged = directory
                        .with(sum)
                        .with(alike.stream()
                                .flatMap(other -> other.addresses().stream())
                                .toList());
                refusal = merged.refusalAsOvertaken(amendment.charter());
            }
        }
        if (refusal.isPresent()) {
            host.network().send(member, new AmendAnswer(submitted.request(), refusal.get()));
        } else {
            unanswered.keySet().removeIf(client -> !host.network().isConnected(client));
            unanswered.put(member, submitted);
        }
        return merged;
    }

    /** Tells each member whose amendment was taken what the synced directory says of it. Until then a crash would forget that amendment. */
    void answerBy(Directory synced) {
        for (var held : List.copyOf(unanswered.entrySet())) {
            ClientId member = held.getKey();
            Amend submitted = held.getValue();
            Charter charter = submitted.amendment().charter();
            Optional<AmendmentRefusal> refusal = synced.epoch().knows(charter.epoch())
                    ? AmendmentRefusal.Reason.STALE.because("epoch " + charter.epoch() + " has begun")
                    : synced.refusalAsOvertaken(charter);
            if (refusal.isPresent() || synced.isPending(charter)) {
                unanswered.remove(member);
                host.network().send(member, new AmendAnswer(submitted.request(), refusal.orElse(null)));
            }
        }
    }

    /** Each charter whose deadline has not passed, with all its signatures. */
    List<Amendment> remembered() {
        var byCharter = new LinkedHashMap<Charter, Amendment>();
        submissions()
                .map(Amend::amendment)
                .filter(amendment ->
                        host.clock().wallMillis() <= amendment.charter().deadlineMillis())
                .forEach(amendment -> byCharter.merge(amendment.charter(), amendment, Amendment::and));
        return List.copyOf(byCharter.values());
    }

    private Stream<Amend> submissions() {
        return byMember.values().stream().flatMap(own -> own.values().stream());
    }

    /** Adds it to the member's earlier copies of that charter, with one address at most for each of the charter's seats. */
    private void remember(int member, Amend submitted) {
        Charter charter = submitted.amendment().charter();
        SequencedMap<Charter, Amend> own = byMember.computeIfAbsent(member, _ -> new LinkedHashMap<>());
        Amend earlier = own.getOrDefault(charter, submitted);
        Map<PublicKey, SignedAddress> newest = Stream.concat(
                        earlier.addresses().stream(), submitted.addresses().stream())
                .filter(address ->
                        Horizon.includes(address.serial(), host.clock().wallMillis()))
                .collect(Collectors.toMap(
                        SignedAddress::key,
                        address -> address,
                        BinaryOperator.maxBy(Comparator.comparingLong(SignedAddress::serial))));
        List<SignedAddress> addresses = charter.terms().seated().stream()
                .flatMap(seat ->
                        Stream.ofNullable(newest.get(charter.terms().seat(seat).key())))
                .toList();
        own.putLast(charter, new Amend(submitted.request(), earlier.amendment().and(submitted.amendment()), addresses));
        if (own.size() > CHARTERS_PER_MEMBER) {
            own.pollFirstEntry();
        }
    }

    private static Optional<Amendment> withCharterOf(Amendment amendment, Directory directory) {
        return directory.amendment().filter(kept -> kept.charter().equals(amendment.charter()));
    }

    private static Optional<AmendmentRefusal> refusalOfAddresses(Amend submitted, Directory directory) {
        return submitted.addresses().stream()
                        .allMatch(address -> address.isGenuine(
                                directory.epoch(), directory.verifier().scheme()))
                ? Optional.empty()
                : AmendmentRefusal.Reason.FORGED.because("an address is not signed by its node");
    }
}
