package granary.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documents point into the code and at each other, so moving a file or renaming a heading can break them. */
class LinksInDocumentsTest {
    private static final List<String> FOLDERS =
            List.of(".", "docs", "journal", "journal/bugs", "testing/spec", "clients/typescript");
    private static final Pattern RELATIVE_LINK =
            Pattern.compile("(?:]\\(|src=\"|srcset=\")([^):\"#\\s]*)(?:#([^)\\s]+))?[)\"]");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");

    @Test
    void everyRelativeLinkLeadsSomewhere() throws IOException {
        var broken = new ArrayList<String>();
        for (String folder : FOLDERS) {
            broken.addAll(brokenLinksIn(Path.of("../..", folder)));
        }

        assertThat(broken).isEmpty();
    }

    @Test
    void aMissingFileAndAMissingHeadingAreBothCaught(@TempDir Path folder) throws IOException {
        Files.writeString(
                folder.resolve("a.md"), "# One, two\n[1](a.md#one-two) [2](#three) [3](b.md) [4](https://example.org)");

        assertThat(brokenLinksIn(folder)).hasSize(2);
    }

    private static List<String> brokenLinksIn(Path folder) throws IOException {
        var broken = new ArrayList<String>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path document :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                for (var link = RELATIVE_LINK.matcher(prose(document)); link.find(); ) {
                    Path target = link.group(1).isEmpty() ? document : document.resolveSibling(link.group(1));
                    if (Files.notExists(target)
                            || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
                        broken.add(document + ": " + link.group());
                    }
                }
            }
        }
        return broken;
    }

    private static List<String> anchors(Path document) throws IOException {
        return prose(document)
                .lines()
                .filter(line -> line.startsWith("#"))
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }

    private static String prose(Path document) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(document)).replaceAll("");
    }
}
