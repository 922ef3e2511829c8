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

  <artifactId>storage</artifactId>
  <description>The layer that keeps transaction data and certifies that it is recoverable.</description>

  <dependencies>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>history</artifactId>
    </dependency>
    <dependency>
      <groupId>org.granary</groupId>
      <artifactId>simulator</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <executions>
          <execution>
            <id>separation</id>
            <goals>
              <goal>enforce</goal>
            </goals>
            <configuration>
              <rules>
                <bannedDependencies>
                  <excludes>
                    <exclude>org.granary</exclude>
                  </excludes>
                  <includes>
                    <include>org.granary:crypto</include>
                    <include>org.granary:protocol</include>
                    <include>org.granary:peer</include>
                    <include>org.granary:history</include>
                    <include>org.granary:*:*:jar:test</include>
                  </includes>
                  <message>A layer may know only the shared modules: never another layer, nor the runtime.</message>
                </bannedDependencies>
              </rules>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
