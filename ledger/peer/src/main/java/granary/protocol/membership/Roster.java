package granary.protocol.membership;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import java.util.HashMap;
import java.util.Map;

/** A directory as the links of one node or client see it: what each key is called, and who dials whom. It is immutable. */
public final class Roster {
    /** What a client calls itself while its directory does not name its key. The nodes may know a later charter that does. */
    private static final ClientId UNNAMED_CLIENT = new ClientId(-1, 0);

    private final Directory directory;
    private final PublicKey ownKey;
    private final long epochNumber;
    private final Map<PublicKey, Peer> names;
    /** The first epoch of every key that has or had a seat. */
    private final Map<PublicKey, Long> seatedSince = new HashMap<>();

    private final Map<Peer, PublicKey> nodeKeys = new HashMap<>();
    private final Peer self;

    public Roster(Directory directory, PublicKey ownKey) {
        this(directory, ownKey, directory.epoch().number(), false);
    }

    private Roster(Directory directory, PublicKey ownKey, long epochNumber, boolean isClient) {
        this.directory = directory;
        this.ownKey = ownKey;
        this.epochNumber = epochNumber;
        names = new HashMap<>(directory.nodes());
        directory.nodes().forEach((key, peer) -> nodeKeys.put(peer, key));
        directory.epoch().clients().forEach((key, number) -> names.put(key, new ClientId(number, 0)));
        names.remove(PublicKey.NONE);
        for (Epoch epoch : directory.epoch().history()) {
            epoch.terms().seated().forEach(seat -> seatedSince.putIfAbsent(epoch.keyOf(seat), epoch.number()));
        }
        self = isClient ? names.getOrDefault(ownKey, UNNAMED_CLIENT) : nameOf(ownKey);
    }

    public static Roster ofClient(Directory directory, PublicKey ownKey) {
        return new Roster(directory, ownKey, directory.epoch().number(), true);
    }

    /** Returns the same machine's roster for another directory. It may be passing through an ended epoch on its way to that one's. */
    Roster in(Directory other, long epoch) {
        return new Roster(other, ownKey, epoch, self instanceof ClientId);
    }

    public Directory directory() {
        return directory;
    }

    /** The epoch with which messages are tagged, and whose messages are delivered. */
    public long epochNumber() {
        return epochNumber;
    }

    /** What the others call this node or client. */
    public Peer self() {
        return self;
    }

    /** A member's name has no connection number yet. */
    public Peer nameOf(PublicKey key) {
        Peer name = names.get(key);
        return name == null ? new Outsider(key) : name;
    }

    /** Whether a connection from that key is accepted. A retired key may still ask what has become of it. */
    public boolean knows(PublicKey key) {
        return names.containsKey(key) || seatedSince.containsKey(key);
    }

    /** Returns what this roster calls the peer that had that name in the other. */
    public Peer renamed(Peer peer, Roster earlier) {
        PublicKey key = peer instanceof Outsider outsider ? outsider.key() : earlier.nodeKeys.get(peer);
        return key == null ? peer : nameOf(key);
    }

    /**
     * Whether it falls to this end to keep up the link to one of the directory's nodes. A client dials every node, and a leaver
     * all that stay, so nobody goes on dialing it once it has gone. Otherwise the key that came later dials, since it is sure to
     * know the other. Of two that came together, the lower seat dials.
     */
    public boolean dials(PublicKey key) {
        Peer other = nameOf(key);
        if (self instanceof ClientId) {
            return true;
        }
        if (isLeaver(other) || other instanceof Outsider) {
            return false;
        }
        if (self instanceof Outsider) {
            return !seatedSince.containsKey(ownKey);
        }
        int later = Long.compare(
                seatedSince.getOrDefault(ownKey, Long.MAX_VALUE), seatedSince.getOrDefault(key, Long.MAX_VALUE));
        return isLeaver(self)
                || later > 0
                || (later == 0 && ((NodeId) self.principal()).compareTo((NodeId) other.principal()) < 0);
    }

    private static boolean isLeaver(Peer peer) {
        return peer instanceof Guest guest && guest.role() == Role.LEAVER;
    }
}
