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

  <artifactId>simulator</artifactId>
  <description>The deterministic simulator, its checkers and the liars. It knows no layer, so that each layer's tests can use it. No release holds it.</description>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>client</artifactId>
    </dependency>
  </dependencies>
</project>
