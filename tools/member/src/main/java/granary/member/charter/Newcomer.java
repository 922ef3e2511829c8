package granary.member.charter;

import granary.client.trade.SafeText;
import granary.files.settings.HostAndPort;
import granary.member.ceremony.PublicFiles;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import java.nio.file.Path;

/** A node that a member offers for a seat. Its address is signed by its key, which proves that somebody holds the key. */
public record Newcomer(NodeId seat, int member, SignedAddress address) {

    record Document(String seat, String member, String key, String address, long serial, String signature) {}

    public static Newcomer read(Path file, Epoch epoch) {
        return PublicFiles.readJson(file, "newcomer", Document.class, document -> {
            int member = epoch.members().stream().map(Member::name).toList().indexOf(document.member());
            MalformedException.require(member >= 0, "no member is called " + SafeText.quoted(document.member()));
            HostAndPort place = HostAndPort.parse(document.address());
            var address = new SignedAddress(
                    PublicFiles.key(document.key()),
                    document.serial(),
                    place.host(),
                    place.port(),
                    PublicFiles.signature(document.signature()));
            MalformedException.require(
                    address.isGenuine(epoch, Ed25519.SCHEME), "its key did not sign this address for this network");
            return new Newcomer(NodeId.parse(document.seat()), member, address);
        });
    }

    public Seat asSeat() {
        return new Seat(member, address.key());
    }

    public void write(Path file, Epoch epoch) {
        PublicFiles.writeJson(
                file,
                new Document(
                        seat.toString(),
                        epoch.members().get(member).name(),
                        address.key().toString(),
                        new HostAndPort(address.host(), address.port()).toString(),
                        address.serial(),
                        address.signature().toString()));
    }
}
