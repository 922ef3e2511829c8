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

  <artifactId>migrate</artifactId>
  <description>Converts what payers stored under earlier releases. Only the commands depend on it.</description>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>member</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>gateway</artifactId>
    </dependency>
  </dependencies>
</project>
