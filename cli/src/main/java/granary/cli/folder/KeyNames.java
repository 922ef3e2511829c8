package granary.cli.folder;

import granary.cli.terminal.CommonOptions;
import granary.client.sign.KeyFolder;
import granary.client.trade.TypedKeys;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.runtime.NodeFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** The ways to name a key on the command line. */
public record KeyNames(KeyFolder folder) {
    public KeyNames(CommonOptions common) {
        this(new KeyFolder(common.dir()));
    }

    /** Each is the name of a key in the folder, or else a key file. */
    public List<Signer> signers(List<String> words) {
        return words.stream().map(this::signer).toList();
    }

    /** The same, or a public key in hexadecimal, which is how somebody else's is named. */
    public List<PublicKey> publicKeys(List<String> words) {
        return words.stream()
                .map(word -> word.matches("\\p{XDigit}{64}")
                        ? typed(word)
                        : signer(word).publicKey())
                .toList();
    }

    /** With its name, if it is one of the folder's. */
    public String describe(PublicKey key) {
        return folder.all().entrySet().stream()
                .filter(named -> named.getValue().publicKey().equals(key))
                .map(named -> key + " (" + named.getKey() + ")")
                .findFirst()
                .orElse(key.toString());
    }

    private static PublicKey typed(String hexadecimal) {
        return TypedKeys.require(PublicKey.of(HexFormat.of().parseHex(hexadecimal)));
    }

    private Signer signer(String word) {
        boolean named = KeyFolder.isName(word) && (Files.exists(folder.fileOf(word)) || Files.notExists(Path.of(word)));
        return NodeFiles.signer(named ? folder.fileOf(word) : Path.of(word));
    }
}
