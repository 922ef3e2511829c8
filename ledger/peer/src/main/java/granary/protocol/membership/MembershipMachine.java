package granary.protocol.membership;

import granary.protocol.charter.Amendment;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.message.MembershipMessage.DirectoryPage;
import granary.protocol.message.MembershipMessage.DirectoryRequest;
import granary.protocol.message.MembershipMessage.EpochConfirmed;
import granary.protocol.message.MembershipMessage.EpochRequest;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.message.Message;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Membership;
import granary.protocol.verify.CharteredEpoch;
import granary.protocol.wire.LinkRule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What nodes and clients do alike: they exchange notices and directories, and take the machine inside into each new epoch. */
public abstract sealed class MembershipMachine implements Machine, Membership permits NodeMembership, ClientMembership {
    /** How soon a notice that has changed is first repeated. The gap then doubles. */
    private static final long FIRST_REPEAT_MILLIS = 250;

    /** The longest gap between two notices. */
    private static final long LONGEST_REPEAT_MILLIS = 8000;

    final Host host;

    /** The last notice of each linked peer. */
    final Map<Peer, Notice> notices = new LinkedHashMap<>();

    private final DirectoryHost store;

    private final DirectoryServer server;
    private final DirectoryFetcher fetcher;
    private final EpochConfirmations confirmations;
    private final Set<Peer> linked = new LinkedHashSet<>();

    /** The peers whose links the machine inside has been told of in this epoch. */
    private final Set<Peer> announced = new HashSet<>();

    private Roster roster;
    private Epoch entered;

    /** This is ahead of the roster's directory until it is synced. */
    private Directory newest;

    private Directory stored;
    private boolean saving;
    private @Nullable Notice sent;
    private Clock.Timer repeat = Clock.Timer.NONE;

    MembershipMachine(Host host, DirectoryHost store, Roster first) {
        this.host = host;
        this.store = store;
        newest = first.directory();
        stored = store.found();
        entered = newest.epoch();
        roster = first;
        server = new DirectoryServer(host);
        fetcher = new DirectoryFetcher(
                host,
                roster.self() instanceof ClientId,
                notices,
                this::directory,
                this::newest,
                this::learn,
                this::onRefuted);
        confirmations = new EpochConfirmations(host, entered);
        store.follow(roster);
    }

    abstract Machine inner();

    /** Has the machine inside enter the epoch. */
    abstract void enterInner(Epoch epoch);

    abstract Notice ownNotice();

    /** The newest handover has proved false, and this directory has the true one. */
    abstract void onRefuted(Directory truth);

    /** The directory has changed, and the machine inside is in its epoch. This is also called at the start. */
    void onDirectory() {}

    void onNotice(Peer sender, Notice notice) {}

    /** The directory that is synced and in force. */
    public final Directory directory() {
        return roster.directory();
    }

    @Override
    public final Epoch epoch() {
        return entered;
    }

    @Override
    public final boolean awaitsNews() {
        return fetcher.awaitsNews() || !newest.hash().equals(directory().hash());
    }

    @Override
    public final Optional<Amendment> pending() {
        return directory()
                .amendment()
                .filter(amendment -> amendment.charter().epoch() == entered.number() + 1
                        && host.clock().wallMillis() <= amendment.charter().deadlineMillis());
    }

    @Override
    public final void confirmEpoch(Runnable confirmed) {
        confirmations.await(confirmed);
    }

    @Override
    public final void start() {
        inner().start();
        adopt(directory());
        learn(newest);
    }

    @Override
    public void receive(Peer sender, Message message) {
        switch (message) {
            case Notice notice -> {
                notices.put(sender, notice);
                announceIfInEpoch(sender);
                fetcher.onNotice(sender, notice);
                onNotice(sender, notice);
            }
            case DirectoryRequest request -> server.onRequest(roster, sender, request);
            case DirectoryPage page -> fetcher.onPage(sender, page);
            case EpochRequest(long nonce) -> host.network().send(sender, new EpochConfirmed(nonce));
            case EpochConfirmed(long nonce) -> confirmations.onConfirmed(sender, nonce);
            default -> {
                if (hasLapsed(sender)) {
                    return;
                }
                if (entered.number() > Epoch.FIRST_EPOCH
                        && !announced.contains(sender)
                        && !LinkRule.spansEpochs(message)) {
                    announce(sender);
                }
                inner().receive(sender, message);
            }
        }
    }

    @Override
    public final void connected(Peer peer) {
        linked.add(peer);
        announced.remove(peer);
        if (sent != null) {
            host.network().send(peer, sent);
        }
        announceIfInEpoch(peer);
    }

    @Override
    public final void disconnected(Peer peer) {
        linked.remove(peer);
        announced.remove(peer);
        notices.remove(peer);
        fetcher.forget(peer);
        if (!(peer instanceof Outsider)) {
            inner().disconnected(peer);
        }
    }

    final Directory newest() {
        return newest;
    }

    final Roster roster() {
        return roster;
    }

    /** Takes a directory that was made from the {@link #newest} one. It comes into force once it is synced. */
    final void learn(Directory directory) {
        newest = directory;
        if (!saving && !directory.equals(stored)) {
            saving = true;
            store.save(directory, () -> {
                stored = directory;
                adopt(directory);
                saving = false;
                learn(newest);
            });
        }
    }

    /** Gives up the newest handover. The machine inside enters its epoch again. */
    final void yieldTo(Directory truth) {
        fetcher.startOver();
        learn(truth);
    }

    /** Sends the notice to every peer, if it has changed. */
    final void publish() {
        if (entered.number() == directory().epoch().number()) {
            Notice notice = ownNotice();
            if (!notice.equals(sent) && (!directory().isEmpty() || notice.echo() != null)) {
                sent = notice;
                repeat.cancel();
                broadcast(notice, FIRST_REPEAT_MILLIS);
            }
        }
    }

    private void broadcast(Notice notice, long gapMillis) {
        host.network().sendToAll(List.copyOf(linked), notice);
        repeat = host.clock().after(gapMillis, () -> broadcast(notice, Math.min(2 * gapMillis, LONGEST_REPEAT_MILLIS)));
    }

    private void adopt(Directory directory) {
        if (!directory.equals(directory())) {
            rename(roster.in(directory, entered.number()));
        }
        while (!CharteredEpoch.openingOf(entered).equals(directory.verifier().opening())) {
            entered = directory
                    .epoch()
                    .at(Math.min(entered.number() + 1, directory.epoch().number()));
            roster = roster.in(directory, entered.number());
            store.follow(roster);
            announced.clear();
            confirmations.enter(entered);
            enterInner(entered);
        }
        onDirectory();
        publish();
        List.copyOf(linked).forEach(this::announceIfInEpoch);
    }

    /** To the machine inside, a link whose name changes goes down, while the old names still hold, and comes up under the new one. */
    private void rename(Roster next) {
        var movedLinks = new ArrayList<Peer>();
        var movedNotices = new LinkedHashMap<Peer, Notice>();
        for (Peer old : Stream.concat(linked.stream(), notices.keySet().stream())
                .distinct()
                .toList()) {
            Peer name = next.renamed(old, roster);
            if (!name.equals(old)) {
                movedLinks.add(name);
                movedNotices.computeIfAbsent(name, _ -> notices.get(old));
                disconnected(old);
            }
        }
        roster = next;
        store.follow(next);
        linked.addAll(movedLinks);
        notices.putAll(movedNotices);
    }

    /** A newcomer's rights end with its amendment's deadline. */
    private boolean hasLapsed(Peer peer) {
        return peer instanceof Guest guest
                && guest.role() == Role.NEWCOMER
                && pending().isEmpty()
                && !(roster.self() instanceof ClientId);
    }

    /** A peer that has sent no notice is taken to be in the first epoch. */
    private void announceIfInEpoch(Peer peer) {
        Notice notice = notices.get(peer);
        if ((notice == null ? Epoch.FIRST_EPOCH : notice.epoch()) == entered.number()) {
            announce(peer);
        }
    }

    private void announce(Peer peer) {
        if (!(peer instanceof Outsider) && linked.contains(peer) && announced.add(peer)) {
            confirmations.onConnected(peer);
            inner().connected(peer);
        }
    }
}
