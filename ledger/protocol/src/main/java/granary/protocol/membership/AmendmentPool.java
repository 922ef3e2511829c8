package granary.protocol.membership;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.genesis.ClientId;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.MembershipMessage.Amend;
import granary.protocol.message.MembershipMessage.AmendAnswer;
import granary.protocol.port.Host;
import granary.protocol.verify.CharterVerifier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Remembers the last amendment that each member submitted, and adds up the signatures on each charter. */
final class AmendmentPool {
    /** How many signatures of amendments and addresses a node checks a second, for all members together. */
    private static final long CHECKS_PER_SECOND = 1000;

    /** What checking a charter's terms is charged, in signatures. */
    private static final long CHECKS_PER_CHARTER = 20;

    private final Host host;
    private final SharedRate rate;
    private final SortedMap<Integer, Amend> byMember = new TreeMap<>();

    AmendmentPool(Host host) {
        this.host = host;
        rate = new SharedRate(host.clock(), CHECKS_PER_SECOND, CHECKS_PER_SECOND / 4);
    }

    /** Answers the member, and returns the directory, with the amendment in it if that is now pending. */
    Directory onAmend(ClientId member, Amend submitted, Directory directory) {
        if (!rate.allows(member)) {
            return directory;
        }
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
            byMember.put(member.member(), submitted);
            List<Amend> alike = byMember.values().stream()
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
                if (withCharterOf(amendment, merged).isEmpty()) {
                    refusal = AmendmentRefusal.Reason.STALE.because(
                            "another amendment is pending, which only one with a later deadline can overtake");
                }
            }
        }
        host.network().send(member, new AmendAnswer(submitted.request(), refusal.orElse(null)));
        return merged;
    }

    /** Each charter whose deadline has not passed, with all its signatures. */
    List<Amendment> remembered() {
        var byCharter = new LinkedHashMap<Charter, Amendment>();
        byMember.values().stream()
                .map(Amend::amendment)
                .filter(amendment ->
                        host.clock().wallMillis() <= amendment.charter().deadlineMillis())
                .forEach(amendment -> byCharter.merge(amendment.charter(), amendment, Amendment::and));
        return List.copyOf(byCharter.values());
    }

    void clear() {
        byMember.clear();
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
