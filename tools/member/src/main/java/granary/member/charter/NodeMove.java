package granary.member.charter;

import granary.files.settings.HostAndPort;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.Signer;
import granary.protocol.membership.Directory;
import granary.runtime.NodeFiles;

/** Signs a node's new address. */
public final class NodeMove {
    private NodeMove() {}

    /** The serial number is the time, so that it also passes one which was signed on a machine that has since been lost. */
    public static Directory to(HostAndPort address, Signer node, Directory directory) {
        // A directory would silently drop the address of a key that it does not name.
        var _ = NodeFiles.holderOf(node, directory);
        long serial = Math.max(
                System.currentTimeMillis(),
                directory
                                .signedAddressOf(node.publicKey())
                                .map(SignedAddress::serial)
                                .orElse(0L)
                        + 1);
        return directory.with(SignedAddress.sign(directory.epoch(), node, serial, address.host(), address.port()));
    }
}
