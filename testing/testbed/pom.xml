<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.granary</groupId>
    <artifactId>granary</artifactId>
    <version>0.6.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>testbed</artifactId>
  <description>Whole ledgers under test, simulated and real: chaos runs, load generator and history checker, with their commands. No release holds it.</description>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>ordering</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>execution</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>member</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>localnet</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>terminal</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Lists the libraries that the granary script adds to those of the product. -->
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
