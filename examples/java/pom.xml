<?xml version="1.0" encoding="UTF-8"?>
<!-- A project of your own can start from this one. After 'mvn package', run: java -cp 'target/classes:target/dependency/*' Pay -->
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <groupId>org.example</groupId>
  <artifactId>pay</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- Where the release archive is unpacked. -->
    <granary.home>/opt/granary</granary.home>
  </properties>

  <repositories>
    <repository>
      <id>granary</id>
      <url>file://${granary.home}/clients/maven</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>client</artifactId>
      <version>0.6.0</version>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>src</sourceDirectory>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
