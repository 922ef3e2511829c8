package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.runtime.link.DialTarget.Persistence;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whom to dial, as the directory changes. Besides keeping up its own links, it now and then tries an address that should
 * have dialed it, or one that may lead to the present. That is how a node that has moved is found again, and how a node or a
 * client that has been away learns what it has missed.
 */
final class DialPlan {
    /** How often one address is tried whose link is down, and not this end's to keep up. */
    private static final long ROUND_MILLIS = 500;

    private final Links links;
    private final Predicate<NodeId> wanted;
    private final List<Address> contacts;
    private final Map<DialTarget, Dialer> kept = new HashMap<>();
    private final Map<DialTarget, Dialer> tried = new HashMap<>();

    /** The seated nodes that are wanted and may have no lasting link, so that a round need not go through the directory. */
    private final Set<PublicKey> missing = new LinkedHashSet<>();

    private Set<PublicKey> seated = Set.of();

    /**
     * @param wanted must always say the same of a seat
     * @param contacts addresses at which some node of the network is said to listen
     */
    DialPlan(Links links, Predicate<NodeId> wanted, List<Address> contacts) {
        this.links = links;
        this.wanted = wanted;
        this.contacts = contacts;
    }

    void start() {
        follow();
        contacts.forEach(address -> tryOnce(new DialTarget(null, address, Persistence.ONCE)));
        nextRound();
    }

    void onLinkLost(PublicKey key) {
        if (seated.contains(key)) {
            missing.add(key);
        }
    }

    void follow() {
        List<PublicKey> wantedKeys = wantedKeys();
        seated = wantedKeys.stream()
                .filter(key -> links.roster().nameOf(key) instanceof NodeId)
                .collect(Collectors.toSet());
        missing.clear();
        missing.addAll(seated);

        Set<DialTarget> due = new LinkedHashSet<>();
        for (PublicKey key : wantedKeys) {
            if (links.roster().dials(key)) {
                directory()
                        .addressOf(key)
                        .ifPresent(address -> due.add(new DialTarget(key, address, persistenceFor(key))));
            }
        }
        kept.forEach((target, dialer) -> {
            if (!due.contains(target)) {
                dialer.stop();
            }
        });
        kept.keySet().retainAll(due);
        due.forEach(target -> kept.computeIfAbsent(target, this::dial));
    }

    /** A node can have this done once in a round, and only at the address that it has signed. */
    void callBack(PublicKey node) {
        directory().addressOf(node).ifPresent(address -> tryOnce(new DialTarget(null, address, Persistence.CALL_BACK)));
    }

    private void nextRound() {
        var _ = links.loop().schedule(this::round, ROUND_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void round() {
        if (links.isClosed()) {
            return;
        }
        nextRound();
        tried.values().removeIf(Dialer::hasStopped);
        links.reachability().onRound();
        if (directory().amendment().isPresent()) {
            // Its deadline changes how eagerly its newcomers are dialed.
            follow();
        }
        missing.removeIf(links::hasLastingLinkTo);
        if (missing.isEmpty() || links.roster().self() instanceof Outsider) {
            return;
        }
        tryOneOf(addressesOf(missing.stream().filter(key -> !links.roster().dials(key))));
        if (3 * missing.size() > seated.size()) {
            contacts.forEach(address -> tryOnce(new DialTarget(null, address, Persistence.ONCE)));
            tryOneOf(addressesOfGoneFounders());
            tryOneOf(addressesOf(unwantedKeys()));
        }
    }

    /** Any node can tell where the others are. But a client that has chosen among the executors takes answers from no other. */
    private Stream<PublicKey> unwantedKeys() {
        Epoch epoch = directory().epoch();
        boolean hasChosen = epoch.execution().nodes().stream().anyMatch(wanted);
        return epoch.terms().seated().stream()
                .filter(node -> !wanted.test(node) && !(hasChosen && node.layer() == Layer.EXECUTION))
                .map(epoch::keyOf);
    }

    private List<DialTarget> addressesOf(Stream<PublicKey> keys) {
        return keys.flatMap(key ->
                        directory()
                                .addressOf(key)
                                .map(address -> new DialTarget(key, address, Persistence.ONCE))
                                .stream())
                .toList();
    }

    /** A directory that was fetched only in part may have no address at all. */
    private List<DialTarget> addressesOfGoneFounders() {
        Genesis genesis = directory().epoch().genesis();
        return genesis.nodes().stream()
                .map(genesis::seat)
                .filter(seat -> !(links.roster().nameOf(seat.key()) instanceof NodeId))
                .map(seat -> new DialTarget(null, new Address(seat.host(), seat.port()), Persistence.ONCE))
                .toList();
    }

    private List<PublicKey> wantedKeys() {
        return directory().nodes().entrySet().stream()
                .filter(node -> !node.getValue().equals(links.roster().self())
                        && wanted.test((NodeId) node.getValue().principal()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private Persistence persistenceFor(PublicKey key) {
        boolean isPending = directory()
                .amendment()
                .filter(amendment ->
                        System.currentTimeMillis() <= amendment.charter().deadlineMillis())
                .isPresent();
        return links.roster().nameOf(key) instanceof Guest guest && (guest.role() == Role.LEAVER || !isPending)
                ? Persistence.PATIENT
                : Persistence.EAGER;
    }

    private void tryOneOf(List<DialTarget> targets) {
        if (!targets.isEmpty()) {
            tryOnce(targets.get(ThreadLocalRandom.current().nextInt(targets.size())));
        }
    }

    private void tryOnce(DialTarget target) {
        tried.computeIfAbsent(target, this::dial);
    }

    private Dialer dial(DialTarget target) {
        var dialer = new Dialer(links, target, Dialer::lookUp);
        dialer.dial();
        return dialer;
    }

    private Directory directory() {
        return links.roster().directory();
    }
}
