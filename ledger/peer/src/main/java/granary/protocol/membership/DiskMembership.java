package granary.protocol.membership;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a node's disk says of epochs: whose key wrote it, and the handovers that led to its last epoch. So no node takes over the
 * data of another that had its seat, and a node whose directory is lost is never behind its own disk. A founding node's disk has
 * neither record until the first epoch ends.
 */
public final class DiskMembership {
    private static final byte[] OWNER_KEY = {0, 8};
    private static final byte[] DIRECTORY_KEY = {0, 9};

    private DiskMembership() {}

    /** Throws if another key wrote the disk. That does not count as lost data. */
    public static void requireOwner(DiskHeader.Lookup disk, NodeIdentity node) {
        byte[] stored = disk.get(OWNER_KEY);
        boolean isOwn = stored == null
                ? isFounder(node) || !DiskHeader.isOn(disk, node.genesis(), node.self())
                : Arrays.equals(stored, node.signer().publicKey().bytes());
        if (!isOwn) {
            throw new IllegalStateException("this data folder belongs to another key of " + node.self()
                    + ". A node with a new key starts with an empty folder");
        }
    }

    /** Returns the key that wrote the disk. Only genesis may know a founder's. */
    public static Optional<PublicKey> ownerOf(Disk disk, Optional<Genesis> genesis) {
        return Optional.ofNullable(disk.get(OWNER_KEY))
                .map(stored -> UnreadableDataException.decodeStored(stored, PublicKey::read))
                .or(() -> DiskHeader.ownerOf(disk)
                        .flatMap(owner -> genesis.filter(
                                        given -> given.network().equals(owner.network()))
                                .map(given -> given.terms().seat(owner.node()).key())));
    }

    /** Returns the write that gives a disk to a key which is not in genesis. */
    public static Writes ownedBy(PublicKey key) {
        return new Writes().put(OWNER_KEY, key.bytes());
    }

    /** Returns the directory, with whatever the disk knows beyond it. */
    static Directory merged(Directory directory, Disk disk, long nowMillis) {
        byte[] stored = disk.get(DIRECTORY_KEY);
        return stored == null
                ? directory
                : UnreadableDataException.unlessMalformed(
                        "the disk's handovers do not fit the directory",
                        () -> directory.with(Directory.decode(stored).asOf(nowMillis)));
    }

    /**
     * It needs no sync, since a disk never keeps a later write of the layer and loses this one. The pending amendment is left out, because
     * the node may go back to a release that refuses it.
     */
    static void note(Disk disk, NodeIdentity node, Directory directory) {
        if (directory.epoch().number() > Epoch.FIRST_EPOCH || !isFounder(node)) {
            disk.write(
                    ownedBy(node.signer().publicKey())
                            .put(DIRECTORY_KEY, directory.withoutAmendment().encode()),
                    () -> {});
        }
    }

    private static boolean isFounder(NodeIdentity node) {
        return node.genesis()
                .terms()
                .seat(node.self())
                .key()
                .equals(node.signer().publicKey());
    }
}
