package granary.protocol.charter;

import granary.protocol.charter.AmendmentRefusal.Reason;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.CharteredObserver;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Terms;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether terms may follow those of the present epoch. Every signer and every node makes these checks, which guard
 * against mistakes. Whoever only verifies a handover does not, since a client that judged one differently could never follow the
 * ledger again.
 */
public final class TermsCheck {
    /** Commands take a member by its name or its number, and as NAME=VALUE. */
    private static final Pattern NAME = Pattern.compile("(?![0-9]+$)(?! )[ -~&&[^=]]{1,64}(?<! )");

    private final Epoch epoch;
    private final Terms present;
    private final Terms next;

    private TermsCheck(Epoch epoch, Terms next) {
        this.epoch = epoch;
        this.present = epoch.terms();
        this.next = next;
    }

    public static Optional<AmendmentRefusal> refusal(Epoch present, Terms next) {
        var check = new TermsCheck(present, next);
        return check.members()
                .or(check::names)
                .or(check::keys)
                .or(check::governanceKeys)
                .or(check::layers)
                .or(check::version)
                .or(check::parameters);
    }

    private Optional<AmendmentRefusal> members() {
        List<Member> members = next.members();
        if (members.size() < present.members().size()) {
            return Reason.BAD_MEMBERS.because(
                    "a member is dropped from the list, but every member keeps its index for ever");
        }
        if (members.size() > Terms.MAX_MEMBERS) {
            return Reason.BAD_MEMBERS.because("there are more than " + Terms.MAX_MEMBERS + " members");
        }
        if (members.stream().noneMatch(Member::governs)) {
            return Reason.BAD_MEMBERS.because("no member would have a governance key");
        }
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (member.governs()
                    ? !member.hasClientKey()
                    : index >= present.members().size()) {
                return Reason.BAD_MEMBERS.because("member " + index + " lacks a key, which only a removed member may");
            }
        }
        for (NodeId node : next.seated()) {
            int owner = next.seat(node).member();
            if (owner < 0 || owner >= members.size() || !members.get(owner).governs()) {
                return Reason.BAD_MEMBERS.because(node + " belongs to no member");
            }
        }
        return Optional.empty();
    }

    /** Signers know members and observers by their names, so none may pass for another. */
    private Optional<AmendmentRefusal> names() {
        var taken = new TreeSet<String>(String.CASE_INSENSITIVE_ORDER);
        for (int index = 0; index < present.members().size(); index++) {
            String name = present.members().get(index).name();
            if (!next.members().get(index).name().equals(name)) {
                return Reason.BAD_MEMBERS.because("member " + index + " is renamed, but keeps its name for ever");
            }
            taken.add(name);
        }
        List<String> others = Stream.concat(
                        next.members().stream().skip(present.members().size()).map(Member::name),
                        next.observers().stream()
                                .filter(observer -> !readsForMember(observer))
                                .map(CharteredObserver::name))
                .toList();
        for (String name : others) {
            if (!NAME.matcher(name).matches()) {
                return Reason.BAD_MEMBERS.because(
                        "a name has 1 to 64 printable ASCII characters, not only digits, with no '=' and no space at either end");
            }
            if (!taken.add(name)) {
                return Reason.BAD_MEMBERS.because("the name " + name + " is taken");
            }
        }
        return Optional.empty();
    }

    /** A member with a client key may have one observer under its own name. An outside observer never becomes a new member's. */
    private boolean readsForMember(CharteredObserver observer) {
        return next.version() >= ProtocolVersions.THIRD
                && next.memberOf(observer).stream()
                        .anyMatch(member -> next.members().get(member).hasClientKey())
                && next.observers().stream()
                                .filter(other -> other.name().equals(observer.name()))
                                .count()
                        == 1
                && (present.memberOf(observer).isPresent()
                        || !present.observers().contains(observer));
    }

    /** From version 3 on, a client key governs only for a member whose client key governs already. */
    private Optional<AmendmentRefusal> governanceKeys() {
        for (int index = 0; index < next.members().size(); index++) {
            boolean didSo = index < present.members().size()
                    && present.members().get(index).governsByClientKey();
            if (next.version() >= ProtocolVersions.THIRD
                    && next.members().get(index).governsByClientKey()
                    && !didSo) {
                return Reason.BAD_KEY.because("member " + index + " needs a governance key apart from its client key");
            }
        }
        return Optional.empty();
    }

    private Optional<AmendmentRefusal> keys() {
        var everUsed = new HashSet<PublicKey>();
        epoch.history()
                .forEach(earlier -> everUsed.addAll(keysByPlace(earlier.terms()).values()));
        Map<String, PublicKey> before = keysByPlace(present);
        var seen = new HashSet<PublicKey>();
        for (Map.Entry<String, PublicKey> entry : keysByPlace(next).entrySet()) {
            String place = entry.getKey();
            PublicKey key = entry.getValue();
            boolean isNew = !key.equals(before.get(place));
            if (isNew && everUsed.contains(key)) {
                return Reason.BAD_KEY.because(place + " has been used in this network before, and must be a new key");
            }
            if (!seen.add(key)) {
                return Reason.BAD_KEY.because(place + " is used twice");
            }
            if (isNew && !key.isAcceptable()) {
                return Reason.BAD_KEY.because(place + " is not a key that can sign");
            }
        }
        return Optional.empty();
    }

    private static Map<String, PublicKey> keysByPlace(Terms terms) {
        var keys = new LinkedHashMap<String, PublicKey>();
        for (int index = 0; index < terms.members().size(); index++) {
            Member member = terms.members().get(index);
            if (!member.clientKey().equals(PublicKey.NONE)) {
                keys.put("the client key of member " + index, member.clientKey());
            }
            if (member.governs() && !member.governsByClientKey()) {
                keys.put("the governance key of member " + index, member.governanceKey());
            }
        }
        terms.seated()
                .forEach(node -> keys.put("the key of " + node, terms.seat(node).key()));
        terms.observers().forEach(observer -> keys.put("the key of the observer " + observer.name(), observer.key()));
        return keys;
    }

    private Optional<AmendmentRefusal> layers() {
        if (next.storage().size() != present.storage().size()) {
            return Reason.UNSAFE_LAYER.because("storage must keep its %d seats, since they number the pieces"
                    .formatted(present.storage().size()));
        }
        for (Committee committee : next.committees()) {
            if (committee.vacancies() > committee.faults()) {
                return Reason.UNSAFE_LAYER.because(
                        "%d of the %d %s seats would be vacant, but that layer survives only %d faulty"
                                .formatted(
                                        committee.vacancies(),
                                        committee.size(),
                                        committee.layer(),
                                        committee.faults()));
            }
            for (int member = 0; member < next.members().size(); member++) {
                if (excess(committee, member) > excess(present.committee(committee.layer()), member)) {
                    return Reason.UNSAFE_LAYER.because(
                            "%s would own %d of the %d %s nodes, but that layer survives only %d faulty"
                                    .formatted(
                                            next.members().get(member).name(),
                                            committee.seatsOf(member),
                                            committee.size(),
                                            committee.layer(),
                                            committee.faults()));
                }
            }
        }
        return Optional.empty();
    }

    private static int excess(Committee committee, int member) {
        return Math.max(0, committee.seatsOf(member) - committee.faults());
    }

    private Optional<AmendmentRefusal> version() {
        if (next.version() == present.version()) {
            return Optional.empty();
        }
        if (next.version() != present.version() + 1) {
            return Reason.BAD_VERSION.because(
                    "version %d cannot follow version %d".formatted(next.version(), present.version()));
        }
        // A leaver that lacked the version would stop before it had handed over.
        return next.committees().equals(present.committees())
                ? Optional.empty()
                : Reason.BAD_VERSION.because("a charter that raises the version may change no seat");
    }

    /** A node that lacks the version cannot judge its parameters. It keeps the amendment as its peers do, and is never ready. */
    private Optional<AmendmentRefusal> parameters() {
        if (!ProtocolVersions.runs(next.version())) {
            return Optional.empty();
        }
        if (!next.extension().equals(next.pruning().asExtension())) {
            return Reason.BAD_PARAMETERS.because("it has parameters that version " + next.version() + " does not know");
        }
        return next.capacity()
                .misfit(next.members().size(), next.storage())
                .or(() -> next.pruning().misfit(next.version(), next.execution()))
                .flatMap(Reason.BAD_PARAMETERS::because);
    }
}
