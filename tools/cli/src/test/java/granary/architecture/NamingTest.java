package granary.architecture;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A reader who searches for a class's name finds one class, and every package says what it is for. */
class NamingTest {
    private static final String PACKAGE_INFO = "package-info";

    /** A nested class is known by its owner's name too, so only top-level classes are compared. */
    @Test
    void noTwoProductionClassesShareAName() {
        assertThat(namesakesIn(Codebase.CLASSES)).isEmpty();
    }

    @Test
    void twoClassesOfOneNameAreCaught() {
        JavaClasses classes =
                new ClassFileImporter().importClasses(java.util.Date.class, java.sql.Date.class, List.class);

        assertThat(namesakesIn(classes)).hasSize(1);
    }

    @Test
    void everyPackageHasAPackageInfo() {
        List<String> undescribed = handWritten(Codebase.CLASSES)
                .map(JavaClass::getPackageName)
                .distinct()
                .filter(name -> !Codebase.CLASSES.contain(name + "." + PACKAGE_INFO))
                .toList();

        assertThat(undescribed).isEmpty();
    }

    private static List<List<String>> namesakesIn(JavaClasses classes) {
        return handWritten(classes)
                .filter(type -> !type.getPackageName().startsWith("granary.testbed"))
                .collect(groupingBy(JavaClass::getSimpleName, mapping(JavaClass::getName, toList())))
                .values()
                .stream()
                .filter(names -> names.size() > 1)
                .toList();
    }

    private static Stream<JavaClass> handWritten(JavaClasses classes) {
        return classes.stream()
                .filter(JavaClass::isTopLevelClass)
                .filter(type -> !type.getSimpleName().equals(PACKAGE_INFO))
                .filter(type -> !type.getPackageName().endsWith(".generated"));
    }
}
