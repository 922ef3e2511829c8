package granary.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The compiler lets a module use only what its pom names, so these limits on the poms are limits on the code. */
class ModulesTest {
    private static final Pattern ARTIFACT = Pattern.compile("(?m)^  <artifactId>(.*)</artifactId>");
    private static final Pattern DEPENDENCY =
            Pattern.compile("<groupId>org.granary</groupId>\\s*<artifactId>(.*)</artifactId>\\s*</dependency>");

    @ParameterizedTest
    @CsvSource({
        "crypto, ''",
        "protocol, crypto",
        "peer, crypto protocol",
        "history, crypto peer protocol",
        "storage, crypto history peer protocol",
        "ordering, crypto history peer protocol",
        "execution, crypto history peer protocol",
        "client-core, crypto history peer protocol runtime",
        "gateway, backoffice client client-core crypto files history peer protocol runtime"
    })
    void aModuleStandsOnlyOnThese(String module, String others) throws IOException {
        assertThat(String.join(" ", beneath(module, poms()))).isEqualTo(others);
    }

    private static Set<String> beneath(String module, Map<String, String> poms) {
        var found = new TreeSet<String>();
        DEPENDENCY.matcher(poms.get(module)).results().forEach(dependency -> {
            found.add(dependency.group(1));
            found.addAll(beneath(dependency.group(1), poms));
        });
        return found;
    }

    private static Map<String, String> poms() throws IOException {
        var poms = new TreeMap<String, String>();
        try (Stream<Path> files = Files.find(Path.of("../.."), 3, (file, _) -> file.endsWith("pom.xml"))) {
            files.map(ModulesTest::read)
                    .forEach(pom -> ARTIFACT.matcher(pom).results().forEach(name -> poms.put(name.group(1), pom)));
        }
        return poms;
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
