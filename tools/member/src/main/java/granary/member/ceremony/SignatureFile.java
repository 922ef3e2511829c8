package granary.member.ceremony;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.SignedGenesis;
import java.nio.file.Path;

/** Reads and writes the file that carries one member's signature on genesis to whoever gathers the signatures. */
public final class SignatureFile {
    record Document(String network, String memberKey, String signature) {}

    private SignatureFile() {}

    static void write(Genesis genesis, Signer memberKey, Path file) {
        PublicFiles.writeJson(
                file,
                new Document(
                        genesis.network().toString(),
                        memberKey.publicKey().toString(),
                        SignedGenesis.sign(genesis, memberKey).toString()));
    }

    /** Adds the file's signature, which must be a member's valid signature on exactly this genesis. */
    public static SignedGenesis addTo(SignedGenesis signed, Path file) {
        return PublicFiles.readJson(file, "signature", Document.class, document -> {
            MalformedException.require(
                    document.network().equals(signed.genesis().network().toString()),
                    "it is for another genesis. Its author must sign this one");
            int member = GenesisProposal.holderOf(PublicFiles.key(document.memberKey()), signed.genesis())
                    .orElseThrow(() -> new MalformedException("its key is no member's"));
            SignedGenesis more = signed.with(member, PublicFiles.signature(document.signature()));
            MalformedException.require(more.isSignedBy(member), "the signature is false");
            return more;
        });
    }
}
